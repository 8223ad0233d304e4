# An independent review of the simulator, of `resolve` and of the allowance of boots

It covered release 1.3.0's changes to `internal/proof/sim`, and those to `internal/replica` that came with them.

## What was found

| Fault | Fix | The test that failed without it |
|---|---|---|
| After the loss of a leader, an honest fleet used up the allowance of boots of a deep branch. Of 1,000 observers' first calls, 43 waited over a second | Every way has at least 1,024. See [the note](../bugs/observers-key-fakes-other-observers.md) | `TestAThousandObserversMayComeByAnyOneWay` |
| A deep observer that restarted every 15 s was held back after 86 boots | The same | `TestAnObserverMayRestartEvery15SecondsForEver` |
| `TestMutants` went by a run's output, and ignored whether it had failed | It needs both | None: found by reading |

The larger allowances have a price. A stolen key that sends through three observers can force a hand-over, where it needed eight. That was not promised before either.

## What held

- An attestation counts only for the boot that it is addressed to. By reading, that delays none by more than a report, or 50 ms: any packet tells the sender of a new boot, and each report repeats the attestation.
  Release 1.2.0 addresses and dates its packets in the same way. The tests of gaps pass, and so does `resolve-in-a-roll.txtar`, which has the real 1.2.0.
- A planted bug exists only in the program that `TestMutants` builds, and runs only if the environment names it. All 121 were caught, and each control passed.
  Four are caught by a panic. Three of those are Raft's own checks, and none comes from the way of planting.
- 400 new seeds, from 7700001, passed in each of `TestResolves`, `TestOutages` and `TestWideReckless`.

## Tests that were changed after they had failed

**`runReckless` forgives a term that is led twice.** The test was wrong. In seed 130 all three disks had gone back to before term 3, and restarts had undone the vouches, so no replica could know of that term.
A majority of old disks is not promised. The run ends only if no voter's disk had reached the term at some moment, and a majority is old and not vouched for at the election. Any other second leader fails it.
It ended 1 of the 400 new seeds.

**`resolve-meets-a-late-answer.txt` waits 20 ms.** The change is right. The story needs r3 to answer before it hears of the order. With the old timing r2 never learns r3's boot, so r3 now counts nothing, and the order rightly goes through.
With the new timing r3 alone releases the payment, the order lapses, and the story's planted bug is caught. Its assertions are the same.

**`TestAnOldDiskShunsARemovedVotersKeyOnceItIsTold` waits for the list to be saved.** The test was wrong. A replica saves that list in the background, and a power cut before then leaves it as it was before it was told, which is a stated limit.
The wait is bounded at 100 ms, and the assertions are the same. [The limit](../../docs/voters.md#limits) now says "and has saved the new list".

## Other deleted and changed tests

| Tests | Reason | Verdict |
|---|---|---|
| Three stories `*-at-level-2.txt`, `TestAKeyOutlastsAnOutageBesideAnEarlierRelease`, the unsigned `TestChangesOfVoters` | Nothing serves below level 3, or beside release 1.1.0 | Right |
| Every run's first level, the verb `changing`, and `TestStormsAcrossARaise` | Runs begin at the highest level | The seeds, limits and workloads are the same |
| The three stories `*-waits*.txt`, and `override-cut-short-is-run-again.txt` | Limits | Each asserts the reason, a refused write, and the recovery |
| The four `*-only-renames.txt` | Limits | The scenes are the same, and the audit checks every answer |
| `TestASilentSiteCostsUnderASecondAndMostlyUnder250ms` | A limit | The same 400 tellings, each within the promised second, and audited |
| `TestACallWhosePlaceAnotherObserverTookIsReportedAsUnknown` | A limit | It asserts the truthful error, the recovery, and the balance |
| Four tests of forged parcels, and `TestAnObserverCannotFailAnothersCalls` | The log hides a boot | Stricter, or the same |
| `TestALeaderRemembersOnlySoManyObservers` | One key can no longer fill the leader | The same number of boots, and the same assertions |
| `TestMutants` | One program, and a control for each bug | Stricter: the very seed or story must pass without the bug |
