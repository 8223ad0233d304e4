# The exporter made a lost topic again with too few partitions, and sent nothing more

**Found by** an independent test of the exporter, by a model.

**How it showed.** A topic of four partitions was lost whole. It came back with the brokers' usual one, and the exporter tried the fourth for ever.

**Cause.** A run kept its count of partitions, and did not use it to create the topic.

**Fix.** It does. If another has made the topic smaller, the keys are spread over what there is, since all is sent again.

**Test.** `TestALostTopicIsFilledAgainWhateverItsPartitions`.

**Cost.** None.
