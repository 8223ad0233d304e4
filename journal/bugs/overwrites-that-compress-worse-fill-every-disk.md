# Overwrites that compress worse filled every disk

**Who found it.** A review, and then an independent test of the limits, both by models.

**How it showed.** Three voters with 300 MiB each took 10,000 blank notes of 30 kB. Once about 8,500 were overwritten with random text, every snapshot failed, and all calls got `disk_full`.

**Cause.** The next snapshot was reckoned as the last one plus the growth since, and an overwrite is no growth.

**Fix.** The state may grow only while two *uncompressed* snapshots and one stretch of log would fit. By that sum the alarm comes at 94%, and new records are refused at 97%. The thresholds for the compressed size stay.

| Option | Verdict |
|---|---|
| Count rewritten bytes as growth | A busy cluster rewrites all its records between two snapshots, and it is charges that would be refused |
| Refuse a write that makes its record denser | The state machine would need a compressor that never changes, and would still miss what records have in common |
| Go by the uncompressed size alone, at 80% and 90% | Simplest, but a disk that follows the documented formula would be at 90% |
| Both sums, with later thresholds for the uncompressed | Built. It adds nothing to a command's way, and [refuses only from level 5](roll-refuses-writes-on-a-disk-with-an-archive.md) |

**A first fix fell short.** It bounded the state, and the reproduction passed, since that asks only that some call is answered. With four rounds of overwrites, voters still halted in three runs of three:
the log that a replica kept was sized by the compressed snapshot, and so took the room. The log now leaves that room free too.

**Tests.** `TestAStateThatCompressesWellIsAdmittedOnlyIfItNeedNot` fails without the fix, at 300 MiB and at the four advised sizes. `TestTheAdvisedDisksRaiseNoAlarm` and `TestTheDiskAllowsForAllThatASnapshotHoldsUncompressed` guard the other side. The reproduction on real volumes passes.

**Cost.** A state that compresses very well needs a larger disk than before: about 2.2 times its size, where its memory is 1.5 times. One that is already beyond that gets an alarm and no new records. Its charges go on, and overwrites can still fill its disks until they are enlarged.
