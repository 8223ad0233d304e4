# An exporter that was behind at an override had to skip writes

**How it showed.** An independent tester of the connectors cut the power while `rulebook kafka --archive` was behind, and vouched. No flags let it go on from its cursor, although nothing was lost and the archive held every write.

**Cause.** The replicas answered `other_history`, and the exporter turned to the archive only for `gone`. Told the new history's name, the archive refused, since that stretch has the old one.

**Fix.** It still stops with `other_history`. But `--reset --after N --history NEW` now reads a stretch that the archive shows to lead into the new history, and names it as a replica would.

**What failed.** Our first fix had it cross by itself, by way of the archive. Two testers broke that at once, as `kafka-fix-hides-an-override` and `kafka-delivers-undone-writes`.
The cursor trails what was sent, so the exporter passed an override that had lost a delivered write, and told nobody. After a restore it delivered the writes that were undone. We took that fix out.

**Test.** `kafka-across-an-override.txtar`, which fails with either earlier form.

**Cost.** None.

**Attack.** Another independent tester attacked the second fix on real processes. Through kills, nine vouches and four fills from the archive, the topic equalled the 19,299 writes. But [a halted replica still let it cross](halted-replica-lets-kafka-cross-an-override.md), and [it cannot catch up after a loss](kafka-cannot-catch-up-after-a-lossy-override.md).
