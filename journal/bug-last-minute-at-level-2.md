# Below format level 3, a copy that is sent just before `kept_until` can run again

**Open.** Raising the level ends it.

**How it showed.** At level 2, a copy with a deadline such as it would get just before `kept_until` arrived just after that time, and ran again.

**Cause.** At that level a receipt ends exactly at the time that it states. A copy that is still on its way then cannot be told from a new command.

**Fix.** None without the new level. The front door [asks for a minute more](bug-timely-resend-runs-twice.md), which protects the lifetime that the caller asked for, unless that is within a minute of six minutes or of 25 hours.
To protect `kept_until` it would have to state an earlier time than the receipt's. But a replica of 1.1, which may serve at that level, states the receipt's own, so two answers to one key would differ.
A level 2 receipt also cannot record whether the minute was added. For one that 1.1 had asked for, the earlier time would fall short of its lifetime, or even precede the command. Both break promise 48. We reasoned this, and did not build it.

**Test.** `TestACopyThatIsSentInTimeDoesNotRunAgainAtLevel2` (`long`) is expected to fail.

**Cost.** None.
