# Any reader of the feed can note a lift for another's topic

It was found by a model's review of [an unreleased fix](kafka-standby-takes-its-own-stale-note.md).

**How it shows.** A key with `--read feed` notes a false lift. If the topic then loses its cursor, its exporter sends writes again with a higher `order`, and consumers book them twice.

**Cause.** No permission says who exports a topic, so a standby's true note and a false one look alike. To ignore both loses writes with no stolen key at all, which is worse.

**Fix.** From level 6 on, [a topic takes notes only from its exporters](../who-exports-a-topic.md).

**Test.** `TestAnotherReadersNoteLiftsNoOrder`.
