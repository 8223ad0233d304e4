# A schedule was refused for good, for a reason that did not matter or would pass

**How it showed.** A scheduled repair was refused as `nothing_to_repair` if the migration had ended first, so its prices never applied. Any schedule was refused as `not_ready` if the majority lacked a vote at its moment, as it can just after a promotion. Both raised an alarm.

**Who found it.** An independent tester of the core, by reading.

**Cause.** A schedule is judged as an upgrade that is sent at that moment, and any refusal was final. An operator would have dropped `--repair`, or tried again.

**Fix.** At level 3, such a repair takes effect as a plain upgrade. A schedule is not due while it lacks a ready majority that the uncast votes could make, and an alarm says so. We did not activate without those votes, since that could halt a majority.

**Test.** `schedule-outlasts-its-reasons.txt`, whose last part shows the old results at level 2. The alarm has no test. Below level 3 the bug stays open, as `TestAScheduledRepairOutlastsItsMigrationAtLevel2`, since a fix would change old results.

**Cost.** While it waits, commands after its time run the old version, as they do behind a migration. [That is open](schedule-waits-past-its-time.md).

**Attack.** Another independent tester saw a schedule take effect on real processes across a move of the only voter, and across an addition and a removal with one voter down. The wait for votes, its alarm and the scheduled repair were only read.
