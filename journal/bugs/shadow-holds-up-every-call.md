# Once in a probation, all calls waited for up to 0.6 s

**Found by** an independent test of [the deferred shadow](probation-slows-calls-after-a-change-of-prices.md), by a model. No release had it.

**How it showed.** After 9,000 calls of ten keys each, one call that both versions fail held up every other for 355 to 635 ms.

**Cause.** That call had [the shadow](../a-shadow-for-probation.md) follow all the deferred writes, to be judged at once. A long probation did the same when it had deferred too much.

**Fix.** The failed call is queued behind those writes, and judged when the shadow reaches it. The shadow earns its fuel from the logged time, at about a quarter of a core, and saves up at most 750 small calls' worth.
In a long probation each call also pays for as much as it adds. A version passes only once every such call has been judged.

An independent test, by a model, then delayed a verdict by 40 s, with 9,000 calls that only the old rules fail. Each had been charged the million fuel that a failure forfeits. Now it counts 20,000, unless it ran out of fuel.

**Tests.** `TestAShadowSoonPassesTheCallsThatOnlyTheProvenRulesFail`, `TestNoCallPaysForThousandsThatTheShadowHasDeferred`, `TestNoCallPaysForThousandsInALongProbation` and `TestAProbationAwaitsItsShadowsAnswers`.

**Cost.** Rules that spoil rows run for longer, by about four times what the shadow has to do, and it works only as calls come. A shadow that overflows while it is behind begins afresh, and its open questions count as unclear.

**What is left.** The start of a job or a drop during a probation still has it catch up in one go.

**Still open.** The shadow counts a failed call as 20,000 fuel, since it cannot know what that burned. An independent test, by a model, made each failure burn nearly all of its fuel, and 60 calls then took 30 to 150 ms of processor time each.
To count the whole million was worse: rules that spoilt rows then ran for 40 s more. `TestNoCallPaysForManyFailuresThatTheShadowHasDeferred` is expected to fail.
