# The exporter lifted `order` where nothing would remember that, and consumers dropped later writes

**Found by** an independent test of [the fix for a slow clock](slow-clock-lowers-kafka-order.md#the-fix), by a model.

**How it showed.** Below level 5, the brokers lost both topics while time lagged, or an exporter of 1.3.0 took over. The next write came below the lifted ones, and even a consumer that had set its marks back dropped it.
At level 5 the same followed if the note had failed, or if the cluster did not answer when the next exporter asked for it.

**Cause.** A lift binds every later exporter, but began whether or not they could learn of it. The later exporter cannot mend that, since to it the topic looks new.

**Fix.** Before the first lifted record, the cluster must take a note of the lift, and the brokers a cursor with it. Where the cluster cannot, the exporter stops, and names the raise or a new topic.
That cursor's value has no history, so release 1.3.0 refuses it. An exporter that finds no cursor waits for the cluster's word, unless it has `--reset`.

**Test.** `TestOrderRisesThoughBothTopicsAreLostWhileTimeLags`, `TestALiftWaitsForItsNote`, `TestRelease130CannotFollowALiftedCursor` and `kafka-lifts-only-with-a-note.txtar`, which runs the binary of 1.3.0.

**Cost.** Below level 5, a topic that needs a lift stops until the raise. To begin a topic while the cluster has no majority takes `--reset`.
`--reset` still overrides both guards: release 1.3.0 then replaces the cursor, and this release goes on without the cluster's word, with a warning.
