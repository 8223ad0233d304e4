# Review: Lanterna's v6, its drills and its gateway

An independent review read v6's rules and their model against RULES.md, and then the drill's changes and the gateway's. The rules, the model and the page agreed. Both faults with money were in cases that the page had left out.

## What was found

| Fault | Fix | Test, seen to fail without it |
|---|---|---|
| An IMSI can go to another account an hour after a swap. A late copy of the first holder's report or event was then charged again, to the second holder | A SIM records when its account got it, and a request with an earlier date is declined | `TestALateCopyIsNotChargedToTheNextHolderOfItsIMSI` |
| After a rollback, v5 takes top-ups without putting off `dormant`. When v6 returned, the old timer expired that fresh money | The timer first looks for a top-up that it was not told of | `TestATopUpDuringARollbackLastsAYear` |
| The small midnight trial failed if its schedule took over 4 s to be accepted. Its fault and jobs could also begin before the accounts were enrolled | The drill schedules first, and chooses a later start if that came too late. Then it enrols, and only then begins the events | The trial itself, with temporary sleeps: 7 s before each schedule, and an enrolment that ends 17 s late |

For the second fault we rejected simply sparing every account with a top-up in the last year, because `notice` is meant to expire some of those. So the job now records the top-up that it saw.

The two new trials now run side by side, with their workloads and assertions unchanged. With `-race -short` on five busy cores they took 26 s and 35 s, and 35 s together.

## Limits that remain

- Only a top-up under v5 puts off `dormant`, since the record has no time of any other use. `refund` gives the credit back (`TestAChargeDuringARollbackIsNoActivityAndTheCreditCanBeRefunded`).
- Renewals that were missed during a rollback all run when v6 or v7 returns, at its prices (`TestRenewalsWaitOutARollback`).
- An account can register an IMSI that another's record shows but never registered. Only the SIM counts (`TestAnIMSIBelongsToTheFirstAccountThatRegistersIt`).
- A network whose clock is behind is refused for that long after a SIM is registered. An undated request goes to the IMSI's present holder.
- A scheduled upgrade that is not a workload's first must still be accepted before its time. No test has one.

## v1 to v5

Each was built at 59e87485 and after the change, and both builds were given the same 3,000 random calls over six weeks of logged time. Every answer was the same, and the mean fuel fell by 0.5%.
Each module grew by 19 kB, or 1.1%, with the SDK's changes included. Release 1.2.0's `rulebook build` accepts all five.

## Changed tests

| Test | Reason | Verdict |
|---|---|---|
| `mixed-gateways` passes `--quota-threshold 0` | It compares whole answers with those of 1.2.0, which sends no threshold | Sound, but it no longer tried the default. It now also sends a copy through a gateway with no flag, and ends the session there |
| `survival` | Its grant has a threshold | As strict: the line is still matched whole |
| `wireshark` | It also expects the threshold | Stricter |
| The model's `TestVersions` | The first unknown version is v8 | As strict |
| `drilltest.MustPass` | Jobs and renewals are events too | As strict: one that does not finish is a violation |
| `TestCommandsFollowTheFile`, `BenchmarkModel` | A longer mix, and a renamed method | As strict |
| `TestMistakesAreNamed` | Nine more cases | Stricter |
| `TestYearsOfBusinessAreAsTheModelSays` | This review dates some of its requests in the past | It covers more |

The review did not repeat the runs with five million accounts.
