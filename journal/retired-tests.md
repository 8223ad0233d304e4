# Retired tests

A fault test was once overwritten by accident, and nobody noticed for a whole release. So `TestNoTestVanishes` follows every test, script and story from the last release on, through the history.
One that is gone must have a row here. A committed list of all tests would have done too, but every new test would then have had to edit one file.

At a release, move `lastRelease` in that test to the release's commit, and empty this table.

| Gone | Why, and what holds its cases now |
|---|---|
| `TestAFullShadowTellsAnOldFlawFromASpoiltRow` | It was an open bug of the shadow, which level 6 drops. [No program can tell those pasts apart](judging-a-probation-by-who-fails.md#failures-that-the-earlier-rules-share), so that is now a stated limit. `TestAProbationJudgesByWhoFails` holds what becomes of each |
| `javascript.txtar` | The one-call example that it ran has given way to the generated client. `TestCalls`, `TestEveryPaymentArrivesOnce` and `TestGuide` hold its cases for Node.js, and `curl.txtar` those for curl |
