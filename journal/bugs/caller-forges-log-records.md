# A caller could plant bytes that the next start took for damage, or replayed as the log

**How it showed.** A caller that may only read sent names that held lookalikes of Pebble's records. After a clean restart all three voters reported damage, and the cluster waited for an operator.
With a crash at the right offset, Pebble replayed the caller's record, and the disk opened with a log that the caller had written.

**Who found it.** An independent review of release 1.1.0. That release's documents had admitted some of it.

**Cause.** Arguments reach the write-ahead file as they are, and no checksum has a secret. Pebble wrote over old files without clearing them, so old payloads lay beyond the last record.
And `ending` believed a sound record at any offset, so the payload of a save that a power cut tore could pass for a later save, even in a new file.

**Fix.** The fuse gives Pebble an empty file in place of a reused one. Each save also begins with eight random bytes, drawn when the log is opened, and a later record proves damage only if it has the stamp of the file's first record.
The stamp is Pebble's `LogData`, which no release replays, so the format needs no new level. A file with any unreadable remains is now cut back to its sound part, since Pebble may refuse the whole log for remains that we no longer call damage.
Masking every value with a key would have needed a new format. Checking a record's offset would have left the caller many guesses in each call.

**Test.** `TestACallersBytesAreNeverTakenForDamage`, `TestACallersBytesAreNeverReplayed`, `TestPlantedRecords` and, for torn saves, `TestATornSaveIsNoDamageWhateverItHolds`. The three in `storage` were seen to fail without the fix.
The script now waits two minutes for the cluster, as other scripts do.

**Cost.** A file that grows is slower to sync. In two alternating runs of `BenchmarkSave` with 40 KiB, on a busy machine, the median save went from 0.36 and 0.37 ms to 0.56 and 0.52 ms.
Where the stamp cannot be read, damage that the mark does not yet cover is reported as a doubt, and not as certain. That is so in a file of an earlier release, if the file's first stamp is itself hit, or if the only later record begins at the very end of a block.

**Attack.** An independent reviewer flipped, cut and zeroed the newest file at every byte of a few small saves, and around the end of a block: 25,544 disks, closed and not, with a fresh mark and a stale one. Some 37,000 power cuts during the repair changed no verdict.
That found [one silent loss](flipped-padding-loses-saves.md), which does not come from the stamp. Otherwise only a save that vanished whole, beyond the mark, went unnoticed. The same held for 4,560 harms to logs that 1.1.0 had written, one of them in a reused file.
In those, and where the only later stamp straddles two blocks, damage beyond the mark is a doubt and not a certainty, as the cost above says. No way for a caller to learn the stamp was found, by reading.

**Since then,** zeros that are [written ahead of the records](../the-cost-of-a-batch.md) have taken back the cost of a growing file.
