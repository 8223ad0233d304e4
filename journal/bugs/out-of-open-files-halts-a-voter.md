# A voter that ran out of open files halted until it was restarted

**How it showed.** It was seen once on real processes. In a test, one refusal to open the log's next file failed that save and every later one.

**Who found it.** An independent review of release 1.1.0.

**Cause.** Any error from the log's file system counted as a failed disk, after which nothing more may be written. A lack of descriptors says nothing of the disk, and passes.

**Fix.** Once a replica has opened its disk, every attempt to open a file or a folder there waits while it meets `EMFILE` or `ENFILE`, with a warning in the log. A stop ends the wait. A start still fails at once.
Both ports already tried again after a failed accept.

**Test.** `TestADiskOutlastsAShortageOfOpenFiles` failed without the wait. `TestAStopEndsTheWaitForAFile` holds its end.
A real replica whose limit was set to 3 for four seconds, under large calls, logged the wait and then answered all 4,000.

**Cost.** While it waits, the replica is one with a slow disk, or a frozen one if it was reading old log. If the limit is too low for its own files, it waits until that is raised.

**Attack.** An independent tester starved real voters of files, 13 times under load, and at first starts and reboots. That held, but [a voter that was new to its machine](open-files-still-halt-a-new-voter.md) still halted.
