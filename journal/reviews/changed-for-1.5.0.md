# Review: the quicker CI, and the tests that changed after release 1.4.0

A model that wrote none of them read the change to CI (bf72a127, d3af9838), and the difference of every test, script and story that lost a line between c67cb472 and 62929f44.
It also read each test that kept its name and moved to another file. It did not run the whole of CI, so it has not checked the time that takes.

## CI

Every test, seed and tagged file still runs in some step, and the README's command is one of the steps. No limit or assertion changed. Only the race detector sees less:

| What it no longer runs | Finding | Now |
|---|---|---|
| Scripts that use no Go client | Their replicas and gateways are other processes, which never had the detector in that step. But three more verbs run the product's code in the test's process: `reformat`, `hold`, and `broker` with TLS | Those are on the list too |
| Most of the simulator | It gives its machines no workers. The only other goroutines that it can start back a pool's pages, and the pool's own tests have the detector. But clusters share their compiled rules, and the seeds' rules have no timers or jobs | Two tests whose rules have those run too |

`known.Bug` took a test that skipped itself for a bug that had been fixed. No marked test skips after its mark today, but any script would have, with `-short`. Such a test is now skipped.

We ran `TestNoTestVanishes` on fab97a65 and on its parent, from release 1.3.0 on. The one new complaint was the test that this commit overwrote.
The check failed wrongly in a copy of the source with no history, where it now skips. It also believed any row, so it now requires that a retired test is gone, and that its named heirs exist.

## What was restored

| Test | What it had lost | Now |
|---|---|---|
| `repair-keeps-old-rows.txtar` | It read a flag in the status. It no longer showed that a key stays stuck, that a rehearsal blocks, or that `--no-keep-old` frees the key with its data | `repair-frees-a-key-with-no-room.txtar` has all those steps, on a key with no room for a third old row |
| `early-rollback.txt` | Its rollback no longer waits, so nothing showed that calls are answered while one does | `TestCallsGoOnWhileARollbackWaitsForTheCompiler`, which fails if the rollback is not held back |
| `batch-of-1.3.0.txtar` | Its steps with mixed releases were dropped, and not moved on by one release | `batch-of-1.4.0.txtar` |
| `TestALoanOfRelease120IsChargedOnceAndHoldsNothing` | The check that there is a loan at all | It reads that from the stored record |

[The check of a stale catalog](../bugs/a-check-that-could-not-be-made-passed.md) had no test, and now has `TestAStaleCatalogLetsNoCommandPassUnchecked`.
We took out each of that commit's five fixes, and each time its test failed at the expected line.

## What we accept

| Change | Why |
|---|---|
| The listed segment is denied six times, not twice | A read now takes three tries, so two denials would reach no failure. Six fail two reads, as before, and the assertions are the same |
| Four tests of kept modules make more upgrades | Two earlier modules now stay compiled, so a module must be older before it goes. Each still requires that it goes |
| Scripts and `repair-x-level-4.txt` lost steps at level 4 | This release orders no command there, and `beside-level-4.txtar` shows that. Replay is held by the fixtures of level 4, which are unchanged and include its repairs, and by the machine's scenarios that start at that level |
| The shadow's tests run at level 5 | Level 6 has no shadow. `TestAProbationJudgesByWhoFails` has its cases, and a row that one untrusted caller meets now raises an alarm, where level 5 rolled back |
| Kafka's case "below level 5" | The same steps still run through an observer |
| Kafka's case "release 1.3.0 replaces it" | We put it back, and it fails: the consumer misses a write. Its code [was removed on purpose](../an-old-exporter-leaves-no-trace.md), and only an exporter of that release, which is not supported, can save such a cursor |
| Lanterna's tests of rollbacks to earlier releases | The conversion refuses those rollbacks, and tests require that. The way forward is tested from 1.1.0 on. The random histories now allow less slack, though those of 1.2.0 deliver all their requests before the conversion |
| Lanterna's search skips the exact bill after a vague report | That was 95 of 3,800 deliveries, in 30 histories of each kind under v1. The bounds on the totals still apply to them |
| Four of Lanterna's tests of names have other results | They required [a rule that billed wrongly](../reports-that-cannot-be-taken-at-their-word.md) |
| Open bugs that became stated limits | Each has a row in [the retired tests](../retired-tests.md). We compared the rows with what was removed, but did not check the arguments that no program could do better |

## Left open

- `TestReleasedLevelsAreUnchanged` stops at the constant `released`, which is 5. Nothing fails if level 6 is released without fixtures.
- A drop of a table names no version. So a replica that is behind, and knows of no timers yet, does not check it for timers that await a repair. We read this in the code, and did not reproduce it.
