# A write that was answered ok could leave a record that nothing could read, convert or delete

**How it showed.** An account's list of sessions, each with a list of its own, grew to 1,914 elements and 7,532 bytes. From then on every read was `out_of_memory`, its conversion was stuck, and deleting it was `record_stuck`.

**Who found it.** An independent review of release 1.1.0.

**Cause.** `put` checked only the packed size. Reading must place the record in an arena of 1 MiB, where each slice takes up to 512 bytes of spare capacity. And even a blind delete had to convert the record first.

**Fix.** All three parts are from level 3 on, and rehearsals, exports and `sdktest` follow the level too.
A record that does not fit with its spare capacity is placed without any. That makes such records readable once the level is raised, the ones that are stored already included.
Packing works out what unpacking would then take, and a `put` or a conversion fails as `record_too_large` above three quarters of the arena or half of the fuel. That limit alone would have refused records of 6 KB, and left the old ones unreadable.
A call may replace or delete a stuck record that it has not read. If the sweep had counted that record, the count and the list of keys drop it. A repair retries the rest.
No check at the client port can protect level 2, since only the rules know what they will store.

**Test.** `TestARecordThatWasStoredCanBeRead` failed before the fix. `TestLevel3StoresOnlyWhatItCanRead` and `TestAStuckRecordCanBeRemoved` hold both levels across a raise, and `TestPackingForetellsTheCostOfUnpacking` checks the estimate against random values.

**Cost.** Results change at level 3. A record that takes over 768 KiB in memory can no longer be written back without shrinking. Packing does a few additions more, which was not measured.

**Attack.** An independent reviewer ran 600 random calls on nested lists near the arena's limits, on one worker and on four, and at levels 1 and 2 through release 1.1.0 too. The running hashes agreed.
`TestARaiseIsTheSameForEveryReplica` now replaces and deletes stuck records across a raise, with rewinds, snapshots and workers, and `FuzzHostCalls` runs at level 3. Neither found a fault.
