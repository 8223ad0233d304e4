# A scheduled upgrade can wait past its time

**Open.**

**How it showed.** An independent reviewer compared the documents with promise 59, by which every command from a schedule's time on runs the new version. The documents allow two waits, during which commands run the old one.

**Cause.** The new version cannot run yet. Either no majority is known to be able to run its module, as after a change of voters or of their binaries, or some records are still two layouts old.

**Why it stays.** A command at that time can only run the old version, run the new one, or not run. We weighed these, and built neither:

| Option | What defeats it |
|---|---|
| Activate all the same | Voters that cannot run the module halt, and they may be a majority. Behind a migration, the new rules have no conversion for the oldest records |
| Refuse calls, as retryable, until it can be activated | The missing vote may be a dead voter's, and a migration may be paused or stuck. The whole service would then stop until an operator came, which is worse than a late price |

`status` shows the schedule meanwhile, and has an alarm for missing votes. Every answer names the version that ran it.

**Test.** `TestAScheduleWaitsForNoVote` and `TestAScheduleWaitsForNoMigration` are expected to fail.
