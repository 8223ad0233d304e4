# A killed `rejoin` split a history between two folders

**Found by** a model's review of the places that write files.

**How it showed.** The log had been moved aside, and the snapshot had not. `lost` could then list nothing from either folder.

**Cause.** The move takes several renames, and nothing finished it.

**Fix.** A file names the new folder until the move is done, and opening the disk first finishes it.

**Test.** `TestACrashNeverSplitsAnAbandonedHistory` cuts the power before each change.

**Cost.** Three more syncs in a `rejoin`.
