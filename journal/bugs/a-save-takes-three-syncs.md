# A save that begins a new file of the log takes three syncs, so a slow disk that the majority needs delays answers several times over

This is not fixed. It is a stated limit, since no latency is promised on such a disk.

**How it showed.** With a needed disk that takes 5 s to sync, `slow-majority.json` had waits of 20 to 38 s, and the audit of 40 to 60 s, at which the Go client gives up. An answer should take one or two syncs, as it does in the simulator's `slow-majority.txt`. We did not repeat those runs.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** [Pebble syncs](../a-shorter-gap.md#slow-disks) the old file's end, then the new file's name, and then the data. An election that meets such a save waits for it too.

**Fix.** None has been tried. The second sync could perhaps run beside the third. The first cannot, since Pebble takes a torn end in any file but the newest for damage. One sync for each save needs files that are made ahead, and so a log of our own.

**Test.** `TestASaveSyncsTheLogOnceUnlessItBeginsAFile` holds the bound. It counts the syncs of the files, and not that of their folder.

**Cost.** Nothing is lost, and the disk raises an alarm. On a sound disk the two syncs take about a millisecond.
