# Review: trimming a call

An independent review read every product line of [the trimmed call](../a-trimmed-call.md), and found no fault. It did not repeat the measurements.

## What was attacked

| Risk | Check | Result |
|---|---|---|
| The arena is marked once a call. A write that the mark misses would reach the next call | Every use of the codec lies inside `perform`. A temporary build stopped if any call began with a byte of its arena set. It ran the short tests of the sandbox, the machine, replay, the SDK and Lanterna's rules, and 40,000 inputs of `FuzzHostCalls` | It never stopped |
| Only successful calls of host level 1 tested that mark | The new `TestNoKindOfCallLeavesItsInputInTheArena` has timers, jobs, conversions, totals, a step that begins again, and four ways to fail halfway | It fails without either call of `markArena` |
| `Unpack` moves the arena's end back for its second try, so the mark covers less than the first wrote | It clears that part first, and a module whose arena is not zero is refused | Safe, as in 1.2.0 |
| `unpackPairs` reads on past the end of a damaged record, and `packer.text` is new | A temporary variant of `TestTheCodecIsThatOfRelease120` ran here and in release 1.2.0: 12,000 random types, up to eight faults in a value, and half of the arenas at the very end of memory | The same errors in 985,000 operations, of which 119,000 met a bad pointer and 119,000 a damaged record. Those that succeeded had the same bytes and fuel. No read of a value wrote beyond the arena that it took |
| `willJudge` reads ahead on another goroutine | It reads only the heads of a frozen partition's cells, which are neither changed nor freed. The rest are hints, which read nothing | The short tests of the table and the machine pass under the race detector |

Sheets reach the arena by the same function as rows. They were checked only with small rows.

The tests of replay, of the released levels and of the simulator pass, and so do the machine's with the tag `faults`. The simulator's long searches were not run.

## Changed tests

| Test | Reason | Verdict |
|---|---|---|
| `table_test.go`, `kept_test.go` | `appendBody` and `Set.Prepare` have new signatures | As strict |

## The changes of two other reviews

This review also read the product changes of the reviews of [the tail](tail.md) and of [Lanterna's v6](lanterna-v6.md), and found no fault. Of their changed tests, only the first injects a fault.

| Test | Change | Verdict |
|---|---|---|
| `TestEveryAccountRenewsOnceAtMidnightsPrice` | The drill schedules and enrols before its events begin, and chooses a later start if the schedule came too late. It runs beside the next test | As strict. The seed, the workload, the events' times and the assertions are the same. Only `time_passed` is tried again, and only before any load or fault |
| `TestAThirdVersionMendsAWrongRewrite` | It runs beside the last | As strict |
| `mixed-gateways` | A gateway with the usual threshold gets a copy, and ends the session | Stricter |
| `TestYearsOfBusinessAreAsTheModelSays` | Two in five of its credit requests are dated in the past, so its seeds give other histories | As strict: the model still judges every answer |
| `TestSharesAddUpOverTables` | One more overflow | Stricter |
| `surge_test.go`, `8-surge.txt` | Deleted with their rule, which no release had | Sound |
| `TestSecondOpinionsAmidStepsLeaveNoTrace` | New. Its helper in `stepper_test.go` gains one optional word | No other test is affected |

The two trials passed side by side on six busy cores, once with the race detector and once without. With temporary sleeps, the midnight trial also passed when its first schedule was refused and its enrolment ended after the renewal's time.
Accounts that are enrolled so late renew a second or so after the upgrade, and not at its instant. The report notes a late enrolment, and the trial does not fail on it. That was so before the change too.
