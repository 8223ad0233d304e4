# The mirror skipped sound log when its database went back

**Found by** an independent test (a model).

**How it showed.** After it had passed a gap, PostgreSQL was restored from a backup. The mirror booked everything from that backup to the gap as missing, though the archive had it.

**Cause.** What it had learnt about a flaw hid every earlier snapshot for as long as the process ran.

**Fix.** Detours belong to one position of the database, and are forgotten as soon as that moves, in either direction.

**Test.** `gap-and-back.txtar`, and the search.
