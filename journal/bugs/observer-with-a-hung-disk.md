# An observer whose disk hung filled its memory without bound

**How it showed.** With its syncs hung, an observer held all 384 MiB that went through the log.

**Who found it.** An independent review of release 1.1.0.

**Cause.** It queued every batch for its disk, and confirmed to its parent what it held in memory.

**Fix.** It takes no more while 64 MiB are unsaved. It does not ask for the rest meanwhile, so its parent's window shuts, and nothing is sent twice until there is room.

**Test.** `TestAnObserverWithAHungDiskTakesOnlySoMuchOfTheLog`, which fails without the fix.

**Cost.** Such an observer now falls behind and stops serving, where it served until it was killed.

**Attack.** An independent reviewer found a new bug. Such an observer counted as behind only after 500 more batches, so under a light load its children stayed with it, and answered nobody. It now says that it is behind as soon as it is full. `TestObserversLeaveAParentWithAHungDisk` fails without that.
