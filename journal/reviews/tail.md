# The tail, the workers, and second opinions

An independent review of the work on [stalls](../the-sweeps-stalls.md), [surges and shares](../surges-and-shares.md) and [one gateway's limit](../one-gateways-limit.md).
It also covers three changes to the loop and the workers, and what two earlier reviews added: second opinions, totals over tables, `sheet_missing`, and the audit's episode `jump`.

## Found and fixed

| Fault | Cure | Test |
|---|---|---|
| The rule for surges (947c682d) had no proven gain. Light traffic in spikes made it hold timers and jobs to under 700 steps a second, in place of 49,000 | Removed | |
| With one backer for four cores, a snapshot took a third longer to load into fresh memory | More backers once they are overtaken | `TestBackersTakeManyProcessorsOnlyOnceOvertaken` |
| A list's shares of a total wrapped around, so the total was wrong | The entry counts as uncountable, as it did for an overflow across tables | `TestSharesAddUpOverTables` |
| The rule for a lagging voter's clients rested on arithmetic | Kept: in a closed loop it raises their share from 0.50 to 0.95 | `TestALaggingVotersClientsGetTheirShareAndStarveNothing` |
| No test had second opinions meet timers or a job | They were sound. The new test fails if a worker stays bound to the previous rules | `TestSecondOpinionsAmidStepsLeaveNoTrace` |

## Attacked, and sound

| What | Why it holds | How we know |
|---|---|---|
| Touching a page that is in use | It adds zero atomically to the label, outside the page's data. The label's one writer stores an aligned word. The backer holds the pool | Reading, and its test on amd64 only |
| Pooled undo logs | A page that was lent to a rehearsal never releases its logs. A log moves only before the workers fill it. Snapshots hold none | Reading |
| A goroutine for each of the gateway's answers | It keeps its place until it ends, so admission bounds them. It owns its reply. Answers never had an order | Reading |
| Second opinions | They read the call's own state, in its turn. Ids are never used again, and a changed layout forbids them | Reading, and the new test, with several workers, rewinds and restores |
| `sheet_missing` | It depends only on the two modules | Reading |
| Blocks of 256 calls a worker | On two cores, three pairs took 9% less, 8% more and 10% less processor time than with 1,024 | `BenchmarkWorkers -catching-up`, on a busy machine |
| A panic in the loop | No goroutine of an HTTP or gRPC handler takes a turn | Reading |
| The episode `jump` | 83,062 commands, two returns by probation, and no violation | One run, with the new seed 3801 |

We read the lingering worker's yield, and did not measure it. Nor did we repeat the gateway's figures.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `2-limits.txt` | A lagging voter's limit rises with its lag | It follows the new rule, and is as strict: exact limits, the cap, and the others' limit |
| `TestOneUnluckySecondOnStarvedHostsMovesNoLead` | No longer an expected failure | Its scenario is untouched, and fails under the old rule. The price: a leader that stalls five times a second, where all others do once, is judged unfit in 53% of the seconds, down from 94% |
| `client/gap_test.go`, `client/export_test.go` | The clock is a type of its own | The same assertions |
| `crew_test.go` | `New` takes a function that yields | The same assertions |
| `TestTotalMeetsSplit` | A bonus that moves no longer counts as lost | Stricter: it names the loss, and a sound split must pass |
| `TestLanternaNeverLeavesItsLeanForm` | `Shares` became `AddShares` | The same assertions |
| The audit's check of probations | Two new flaws must end in a jump | Earlier flaws are checked as before. The moment of a jump is checked against the cluster's count and a range, and is not worked out afresh |
| `surge_test.go`, `8-surge.txt` | Removed | Their rule is gone |
