# Review: changes to tests that nobody had checked, around release 1.5.0

A model that wrote none of them read the lines that tests, scripts and stories lost between 62929f44 and d3b26626. It compared the two ends, and then each commit, to catch a test that was added and loosened in between.
A program left out the hunks that only renamed things and kept every number, string and comparison. It read no new test, and ran only those named here.

**No test is still weaker without a sound reason.** One case that had been replaced is back beside its replacement.

## Three changes that followed failures

| Change | Check | Verdict |
|---|---|---|
| The simulator's tests under load keep packets in order, and their callers act as the Go client does (803da23c) | Two voters share one connection, whose frames arrive in order. The Go client also returns to its site after 100 ms, and then tries every second. No limit or seed changed, and storms still reorder | Sound, though easier to pass. With reordering put back, one of the four tellings of `TestHostsThatStallAreHidden` has 57 ms, and the tests of needless takeovers and of a lost leader still pass |
| `recount-beside-a-rewrite.txtar` upgrades where it rolled back a second time (a0b63065) | The script was two minutes old. With its old line it fails with "no rules came before the active ones", as the manual says it must | The script was wrong. It has the same versions and expected rows |
| `flipped-bit.txtar` damages the log before a call's first copy (348b73d8) | No assertion changed, and no other script names a text to `flip-log`. A copy before the damage rightly survives | As strict, and it passes. The one failure's log is gone, so its cause stays an inference |

Keeping the order did not end the dependence on seeds. Both tests still fail with more of them, and the README now lists both bugs.

| Test | Result |
|---|---|
| `TestHostsThatStallAreHidden`, 100 tellings | The p99 is 23 to 53 ms, with a median of 32. One is over the limit of 50 |
| `TestNoTakeoverIsNeedless`, 40 tellings | None has a takeover on full cores. Four have one on throttled hosts, which `TestThrottledHostsCauseNoTakeoverInAnyTelling` now shows |

## The rest

[The record of changed tests](../changed-tests.md) has most of them, and its verdicts stand. It lacks these:

| Test | Change | Verdict |
|---|---|---|
| `TestASweepGivesWayOnlyToWaitsThatItAdds` | One voter's least pace became 0 (62ed9e24) | Weaker, and restored by ac09af52 with the same bound |
| `TestAnOverloadedSweepEndsInTimeAndDoesNoMoreThanThatTakes` | Its successor watched 10 s, and not a minute (65fa2982) | Weaker, and restored by 1944ce24, beside that successor |
| `curl.txtar` | Its long body has 50 MB, and had 3 | Another case, but [the bug](../bugs/http2-resets-where-http1-answers.md) showed at 3. It now sends both, and passes |
| The 5G gateway's tests of copies | A repeat with nothing to name it expects 400, and containers count from 1 | Right by the gateway's guide. Each use must still be charged exactly once |
| `two-restores.txtar`, `refund.txtar` | They pass `--kept-through` and `--key` | Right. Both commands now refuse to guess, and scripts require those refusals |
| Tests of exports | They expect `layouts`, or strip it to compare with an earlier release | As strict |
| The audit | It expects no end of a probation from an untrusted caller, and no life of an id that the Go client chose. Its stalls start no replica on one core | Those apply only to the new callers and the new stalls |
| The planted bug `offer-taken-by-any-log` | It removes another check | The old check went when candidates began to search their logs. Two more bugs are planted |
| The mirror's drill | It waits for the mirror's origin, and not until it is ready | As strict. It ends with the same comparison |
| Tests of replays, and of the 5G gateway's versions | `-short` skips some | As strict without `-short` |
