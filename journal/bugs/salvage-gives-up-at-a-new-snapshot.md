# `salvage --archive` gave up if the survivor wrote a snapshot

**How it showed.** It failed, and advised running it without `--archive`. That skips the check for answers that only the archive holds, where the same command would have worked.

**Cause.** It reads the survivor's snapshot twice, before and after it replays the archive, so as not to hold two states in memory. A snapshot in between had the same error as a missing log.

**Fix.** That case has an error of its own, and `salvage` begins again, once. A stopped cluster's state stands still, so once should do. If it does not, the error says to run the same command again.

**Test.** `TestSalvageBeginsAgainIfTheSurvivorWritesAnotherSnapshot`, which fails without the fix. No test has two such snapshots.
