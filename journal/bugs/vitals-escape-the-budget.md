# A caller's requests for vitals took memory far beyond the budget

**How it showed.** A name that may read the status opened 16,000 requests for `/v1/vitals?seconds=600` on 16 connections. The heap grew by 548 MiB at its peak, with a budget of 128.

**Who found it.** An independent reviewer of [the fix for surveys](queued-surveys-grow-without-bound.md).

**Cause.** A report is charged only once it has been made, and all were made at once. [Surveys had been bounded](queued-surveys-grow-without-bound.md), but not the reports that they gather.

**Fix.** Callers take turns at vitals as they do at surveys. Replicas and operators do not, so no caller can hold up a survey. The same flood then peaked at 52 MiB. Each was run once.

**Test.** `TestACallerGathersFewVitalsAtOnce`, which failed without the fix.

**Cost.** A caller's ninth request at once is refused as `overloaded`.

**Attack.** An independent tester sent a real replica 1,500 such requests a second for five seconds, three times, and it took 124 MiB. The cluster was young and its reports small, so that is weak evidence. Observers' keys take no turn, and were not tried.
