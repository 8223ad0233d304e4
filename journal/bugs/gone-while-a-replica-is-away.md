# One replica's `gone` ended the exporter, although others had the writes

**How it showed.** An independent tester restarted one of three voters, so that its feed began late, and paused the other two for 25 s. The exporter stopped with `gone`, and advised a reset that would have skipped 300,001 writes. The other two had them all.

**Cause.** After its timeout, the Go client let one `gone` outrank the replicas that had not answered.

**Fix.** That error is retryable unless every replica has given it. An archive still fills in at once. In the tester's case the exporter now waits, and delivers everything.

**Cost.** While a replica is dead, an exporter whose writes are really gone does not stop. It logs that error at every timeout, until the replica returns or is removed.

**Test.** `TestGoneIsFinalOnlyIfEveryReplicaSaysSo` fails without the fix.

**Attack.** An independent tester repeated the case with an `--archive` that began too late, and one that ended too early. The exporter stopped with the archive's error, though the paused voters had the writes.
It now waits then too, and reads the archive again at each timeout. `kafka-waits-where-no-archive-helps.txtar` fails without that. An archive of another cluster or history still stops it, as the scripts in `lossy` require.
A second tester repeated the case of the archive that began too late, with two voters paused for 30 s. The exporter waited, and then delivered all 300,004 writes. It ran once.
