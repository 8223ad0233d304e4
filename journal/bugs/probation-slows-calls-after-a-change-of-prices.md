# Just after a change of prices, the p99 through Diameter was about 200 ms

**Found by** [a comparison of two commits](../the-cost-of-level-5.md), by a model. No release had it.

**How it showed.** At 60,000 requests a second, the window of the price change went from 38 ms to 193.

**Cause.** [The probation's shadow](../a-shadow-for-probation.md) ran each of the first 10,000 writes again, on the one goroutine that accepts them.

**Fix.** The shadow keeps those calls, and runs them only if one fails under both versions, or a job begins.
The state machine alone, on two cores of a busy machine, applied 10,000 of Lanterna's initial requests, logged at that rate. Each figure is the median of seven runs:

| | No probation | With one |
|---|--:|--:|
| Before | 55 ms | 143 ms |
| After | 63 ms | 85 ms |

**Test.** `TestNoWriteRunsTwiceUntilACallFailsUnderBothVersions`.

**Cost.** The first such failure holds up all calls while the shadow catches up: 93 ms at the end of that probation.
An independent test, by a model, saw 355 and 635 ms on a crowded machine, after 9,000 calls of ten keys each. It now [catches up in slices](shadow-holds-up-every-call.md).
