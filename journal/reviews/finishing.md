# Review: commands beside a silent replica, and a disk's need

An independent review of [the second pass at silent replicas](../silent-replicas.md#a-second-pass), and of commits 777a67b2 and be46df2b, which changed [how a replica estimates the disk that it needs](../bugs/growth-counts-twice-against-the-disk.md). It found no lost data and no wrong answer.

## Found and fixed

Each test was seen to fail without its fix.

| Fault | Test |
|---|---|
| A new archive read what the replicas remember, asked the store, and only then checked whether their grace was over. A slow store thus hid an objection that had come in time | `TestAnObjectionWithinTheGraceCountsHoweverSlowTheStore` |
| A rehearsal dropped slow joiners on the word of any replica, even one that was cut off or in an election. It then posted the plan only to those that this replica listed. The list must now hold a majority | The third case of `TestARehearsalAwaitsASilentReplicaOnlyWhileItIsSaidToServe` |
| A replica that had set a damaged snapshot aside estimated the next one at nothing, which lifted the ceiling on new records. By the code, this is older than both commits | `TestAReplicaThatHasDiscardedItsSnapshotStillKnowsItsNeed` |

## Limits that remain

- **The alarm lags by one snapshot.** It came when 85%, 86% and 89% of the room were needed, and 2.5, 0.6 and 0.2 s before the first refusal. These disks filled in 5 to 37 s. A slow growth should raise it near 80%, but we did not run one.
- **Overwrites that compress worse are not seen as growth.** We replaced 180 MB of zeros with random bytes, on volumes of 300 MiB. All three voters outgrew their disks, raised alarms and failed their snapshots. Charges went on and none halted, but the run ended before the log had filled the rest. This too is older than both commits.
- Only voters that rehearse check their own memory against a migration. One that is dropped cannot block the upgrade, just like one that was never asked.

## Found to hold, on real processes

| Attack | Result |
|---|---|
| An archive's folder is unmounted, with two of five voters frozen | The archiver refuses, and writes nothing |
| Only a frozen voter remembers that archive | A new one begins. The voter raises an alarm for the old one once it wakes. Put back, the old one catches up and verifies |
| A rehearsal begins as a site freezes, twice with the leader | Three voters rehearse, in 1.1 to 1.7 s |
| Random records after 120 MB of zeros, on 400 MiB. Random records alone, on 100 MiB | An alarm, and then retryable refusals. All 5,852 charges were right, and none took over 56 ms |
| Random records at 18 MB a second, while two of three voters are killed in turn, and one begins to copy a snapshot | The same, with 1,197 charges and at most 646 ms |

No voter halted, or wrote more than 11 snapshots in a run. Early snapshots cannot repeat without end: each needs new growth of a fiftieth of the room, and a failed one stops them.

The fix in `client/describe.go` is sound by reading. The six splits are pure moves: each declaration has the same text before and after, and only one package comment changed.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestAHistoryOvertakesADescription` | A third case | Stricter |
| `TestCallsThatStartWhileHistoriesAlternate` | Replaced by a check of the pointer | Sound, since it passed without the fix |
| Two planted bugs of echoes | They name the file to which their code moved | As strict |
| The two `space_test.go` | A new argument of `NoteSpace` | As strict |
| `TestThirtyMillionAccountsFitTheirDiskHoweverOldTheSnapshot` | 23 GiB in place of 27, but only the ages of snapshot that the schedule allows | Sound, though it models that schedule and does not run it |
| `deploy/alerts_test.yml` | 80% in place of 75%. The alert now also waits a minute | As strict about a later threshold |
| `TestARehearsalAwaitsASilentReplicaOnlyWhileItIsSaidToServe` | This review added a serving majority and a case, and kept the exact waits | Not checked by anyone else |
