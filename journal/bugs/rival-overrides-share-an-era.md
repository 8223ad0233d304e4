# Two rival overrides drew the same era once in two million times

**How it showed.** A reviewer of the overrides found it by reading, and it never showed in a run. Two overrides from the same count, such as a `vouch` for restored disks and the one before it, differed only in 21 random bits.
If those agreed, two histories had one name, and their terms collided, so Raft took one's batches for the other's.

**Cause.** The era shares the term's 64 bits with the counts of overrides and of elections. Founders on copies of one disk hold the same state, so only chance can part them.

**Fix.** From format level 3 an era also has a *mark*: 63 random bits, which travel with the history in packets, logs and snapshots ([twins.go](../../internal/replica/consensus/twins.go)). `bootstrap` marks its era too.

| What relied on the era | Now |
|---|---|
| The history's name, in answers, statuses, the feed and Kafka | It is a hash of the mark too |
| Voters | They ignore a *twin*, which has the same era and another mark, and halt if a majority follows one |
| Observers, and a snapshot beside a log | The replica halts, as for any history that contradicts its own |
| `lost` | It counts no batch of the era as kept by a twin |
| Archives | A segment has the mark of its last batch, and the archiver refuses to go on in a twin |
| Backups | A restore makes a new cluster, with names of its own, as before |

A replica forgets no mark. A first draft kept only those of the eras that the history rested on. But a voter joins a history before that replaces the end of its log, and could then have met a twin of that end.

Seed 2001080 of the random test found a second gap. Voters kept attestations of an era that they had not joined, began its twin, and took the difference for a fork.
An attestation now counts only if both ends have the same mark for its era (`twin-attests-before-the-override.txt`, and the planted bug `a-twins-attestation-counts`).

**Still open below level 3,** or if one of the two overrides was made there. Release 1.1.0 works the name out from the era alone, so beside it a marked history would have two names.
Putting the founder's number in the era would not help: the likeliest rivals have the same founder, and would be left with 15 bits.

**Test.** The simulator's verb `twins` makes the eras collide. `twin-histories.txt` fails with each of the planted bugs `eras-have-no-mark`, `voters-follow-a-twin`, `observers-follow-a-twin` and `a-twin-keeps-all`.
`TestTwinHistoriesNeverShareAName` vouches at random with such eras. `TestAnArchiveDoesNotGoOnInATwinHistory` and `consensus/twins_test.go` cover the rest. Every run of the simulator checks that no replica loses a mark.
Twins below level 3 had a story of their own, which went when those levels ceased to be served. No test makes twins on real processes.

**Cost.** About 15 bytes for each override in every packet between replicas. If neither twin has a majority, the cluster stops with an alarm, and needs a restore, as it does for other rivals.

**Attack.** An independent tester made twins on real processes, by beginning `bootstrap` again with chosen nonces. The names differed, the old replicas halted, the archiver refused, and no write was lost. In 19,638 answers around mistaken vouches, no name and index had two commands. The fix for attestations was only read.
