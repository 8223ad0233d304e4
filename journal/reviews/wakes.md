# Review: waking timers, and operating tables, timers and jobs

An independent review of [the design](../finding-due-timers.md). It found no lost or repeated step.

## Found, and fixed

For each, a test was seen to fail without the fix. The bound on modules was measured before and after instead.

| Fault | Evidence | Fix | Test |
|---|---|---|---|
| Timers that the quota refused starved later ones, even those that would free room | Behind 120,000 refused timers, 67 of 100 later ones had not run after four minutes, and none had moved for three. The leader tried 500 a second, and began afresh each minute | It begins afresh only after it has reached the end. Refusals put off the next round, and no longer slow this one. The mean stays near 500 refusals a second up to 300,000 keys, and beyond that a round comes every ten minutes | `TestTimersThatTheQuotaRefusesDoNotHoldUpLaterOnes` |
| The cap counted wakes and entries, and not steps | A conversion's events went at the sweep's full pace. A job over overdue timers ran 100,000 steps a second, and a key with twenty due counted as one | The machine keeps a running mean of the steps published for each wake and each swept entry. The leader divides its pace by that, in place of the cases for jobs and overdue timers | `TestAConversionThatEmitsEventsKeepsToThePaceOfSteps`, `TestThePaceCountsEveryStepOfAWake` |
| The Go client did not send a call again after `catching_up`, though the manual said so | `rulebook call` failed on ten keys with large events | It does | `catching-up.txtar` |
| One outstanding timer kept every later version compiled | Twenty upgrades during a pause took a replica from 0.14 to 2.6 GB, and its restart to 22 s | It keeps one for each GiB of memory. With that set to 4, sixty upgrades ended at 1.7 GB, against 1.0 with no pause. A call that needed sixteen dropped versions took 3.8 s, and got the right balance | `TestOldModulesAreKeptOnlyAsFarAsMemoryAllows` |
| A look-up gave no sign that a call would see other values | | It says `overdue`, and the console warns. It still runs no rules, so its record matches its list of writes | `timers.txtar`, `console-timers.txtar` |

## Attacked, and held

- **The hints through sweeps.** The random model had no sweep. It now has sweeps that add and remove headers, with scans between their steps, and undoes half of them. It passes, and catches a planted mistake in `adopt`.
- **`Batch.Contents` after a rewind,** by reading only. It may be a turn old. A new leader wakes nothing until it has executed a batch of its own term, and a module that was let go too soon is compiled again.
- **`memory_full`** stops wakes, and they resume. So timers could not free memory then, until [the ceiling took that over](../one-owner-of-room.md).
- **The disks' ceiling and a paused drop,** by reading only. They take the paths of a full quota and of a paused job. A moving ceiling no longer restarts a round.
- **Access.** Every new RPC and path is in the access test. Keys are listed only to operators. A job's arguments show to whoever may read the status, as the manual says.
- **Consent.** `job` and `tables drop` ask only at a terminal. Commands that always ask first show something that the operator could not know, such as a plan. These two name all that they do, as `revoke` does, which never asks. We left that, and the manual now says it.
- **A thousand keys with 45 costly timers each,** on one core: the slowest call took 98 ms, and none was refused.

## Changed tests

| Test | Why | Verdict |
|---|---|---|
| `TestACallerCanDoOnlyWhatItWasGiven` | Three RPCs and paths come with the status | As strict, and it checks one more refusal |
| The lint's layers | `entry` lies below `table` | Sound |
| `TestWakesAndAJobShareOneCap`, by this review | It counted entries, and each had two steps. Its limits are the same | Stricter. Nobody else has checked this change |
