# An archive began while the smallest voter was down, and new records were then refused

**Found by** an independent test of the disks' guards, by a model.

**How it showed.** That voter returned with 4,429 MiB free, learnt of the archive, and had the whole cluster refuse every new record.

**Cause.** The archiver asks only the voters in reach whether they have room for its log, but the promise bound them all.

**Fix.** It binds a voter only once that has had the room, which it remembers across restarts. Until then it is an alarm.
To wait for every voter instead would leave a cluster that has lost a site without any archive.

**Test.** `TestAnArchiveThatBeganWithoutASmallVoterStopsNoNewRecord`.

**Cost.** Such a voter may have to leave an absent archiver's log to the others.
