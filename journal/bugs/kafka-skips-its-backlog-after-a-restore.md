# An exporter that was behind at a restore skipped confirmed writes

**How it showed.** An independent tester of the connectors restored a cluster, with nothing lost, while `rulebook kafka` was 100 writes behind. No flags let it send them. The advised reset passed over them in silence.

**Cause.** Our advice took every reader to be past the last index that the histories share. And the exporter read an archive only on the word of the live cluster, which knows nothing of the old one.

**Fix.** `--archive OLD --until N` sends from the cursor through the shared index, from the archive alone, and ends. The refusal and the documents say what a reader that is behind must do. A reset logs what it skips.

**Test.** `kafka-after-a-restore.txtar`, which fails without the fix.

**Cost.** One more flag. The exporter takes the operator's word for N: too high a one sends writes that were undone.

**Attack.** An independent tester ran it on real processes, with a cursor of release 1.1.0, a topic that grew from three partitions to seven, and a restore. `--until` was also run twice, on the wrong archive, and after the reset. All 14,069 writes were as in the feed, and no key moved.
