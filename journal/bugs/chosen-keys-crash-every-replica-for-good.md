# Keys that hash alike ended every replica, at every restart

This covers `chosen-keys-crash-every-replica-for-good` and `reused-key-crashes-every-replica`.

**How it showed.** A caller stored 401 keys of 255 bytes that it had chosen to collide, or used one idempotency key 401 times while expired receipts waited to be cleared. Every replica ended with `pages: too many keys hash to ...`.

**Who found it.** An independent review of release 1.1.0.

**Cause.** An index page holds 400 slots, and was split until the new one fitted. Slots with the same top 22 bits cannot be parted, and the split panicked. XXH3's collisions above 240 bytes can be guessed without the seed, and whoever has a backup knows the seed.

**Fix.** The panic is gone, and each of the two owners of an index deals with a full one.
The table refuses, as `key_collides`, the one call that would leave over 400 keys with the same top 22 bits. It counts the stored keys and the pending writes in the call's turn, so the answer does not depend on partitions, blocks or workers.
A commit removes keys before it splits for new ones, and a rewind removes the new keys before it puts old ones back, so neither passes through a larger crowd.
The receipts' index puts what does not fit in an overflow list. It could not refuse, since clearing is local and may change no answer.
We kept the hash. A better one would move every record, and would not help against a known seed.
The refusal holds at every level. A log that reaches it had no result before: applied one command at a time, which is what defines the results, it ended the process at that command.

**Test.** `TestACallerCannotChooseKeysThatEndTheProcess` (behind the tag `long`) and `TestAKeyMayBeReusedAnyNumberOfTimes` both failed with that panic before the fix.
`TestAFullCrowdRefusesOnlyItsNewKeys` checks each answer against a model, across workers, rewinds, snapshots and a sweep. `TestAnIdMayHaveAnyNumberOfExpiredReceipts` finds, reverts and clears in the overflow.

**Cost.** One map update for each key that is added or removed, and a scan of one page if its partition is nearly full: not measured. A crowd grows its directory to 16 MiB, and a look-up in it reads up to 400 records.
Someone who knows the seed can fill the crowd of a key that does not exist yet, and so keep it from being made until some of those records are deleted.

**Attack.** An independent reviewer read the count of a crowd against commits, splits, rewinds and optimistic executions, reran the tests on busy cores, and found no fork. By reading only: a caller who knows the seed can still give many ids one hash, and each look-up of such an id then walks the overflow list.
