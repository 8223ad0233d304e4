# A leader whose reads hung, or were slow, kept the lead

**Found by** an independent test of [the reading of the log on a lane](hung-read-freezes-a-replica.md), by a model. That change caused both cases, and no release has them.

**How it showed.** `strace` delayed one voter's reads of its log.

- They hung just after two of three had restarted, while the third was behind. That voter led, and nothing was answered until it was killed.
- Each took 60 ms, which is 0.6 MB a second. A voter that returned had not caught up after a minute, and no alarm said why.

**Cause.** Such reads used to stall the loop, so the others elected a new leader. Now the only way out is a hand-over. That went only to a voter that serves, and none could until this leader had sent its log.
And only a single read of two seconds counted as trouble.

**Fix.** A leader that cannot read hands over, failing any that serves, to a voter which needs nothing from its disk.
Reads of over 200 ms each, and two seconds in all, count as a hung one does, for the next ten seconds.

**Tests.** `TestALeaderWhoseReadsHangHandsOverThoughNobodyServes` and `TestALeaderWhoseReadsAreSlowHandsOver` fail without the fix.

**A mistake.** At first the heir was judged by the length of its log. The same tester returned an old leader whose end had never committed, and it was picked every second, in vain.
Only what a voter has acknowledged to this leader now counts (`TestALeaderWhoseReadsHangPassesOverAVoterWithAStaleEnd`).

**What is left.** A disk that reads just over 5 MB a second passes, though the log may grow faster. A lower threshold would blame sound disks on busy machines.
