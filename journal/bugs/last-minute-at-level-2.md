# Below format level 3, a copy that was sent just before `kept_until` could run again

**How it showed.** At level 2, a copy with a deadline such as it would get just before `kept_until` arrived just after that time, and ran again.

**Who found it.** An independent reviewer of [the fix for timely resends](timely-resend-runs-twice.md).

**Cause.** At that level a receipt ended exactly at the time that answers stated. A copy that is still on its way then cannot be told from a new command.

**Fix.** The front door already [asked for a minute more](timely-resend-runs-twice.md). Now its answers leave out the last minute of every receipt that has no grace, whoever asked for it, and also after the level has risen.
The log, the receipts and the hashes are as before.
We also weighed keeping the stated time, and having each replica remember expired ids for a minute outside its state. Every keyed call would then have to ask the state machine before it was ordered, and a replica that had just loaded a snapshot would not know. That was not built.

**What stays open.** The stated time is now safe, but in two cases it is earlier than promise 48 says. Raising the level ends both.

- Level 2 keeps no receipt for over 25 hours, so a key of that lifetime cannot have its minute, and one of the two promises must give way. A key of five to six minutes could, but only by moving to the small quota, where a busy caller would be refused in the middle of an upgrade.
- Release 1.1 adds no minute and states the receipt's end, and nothing that 1.2 does can change that. So while both serve, two answers to one key may differ by a minute. Only the earlier is safe.

**Test.** `TestACopyThatIsSentInTimeDoesNotRunAgainAtLevel2`, `TestEveryReceiptOfLevel2OutlastsItsStatedTime` and the late cases of `TestAResendThatIsSentInTimeNeverRunsAgain` at level 2, which all failed without the fix.
`TestKeptUntilCoversTheLongestLifetimesAtLevel2` is expected to fail. The audit now allows exactly those two differences: the first at levels 1 and 2, and the second while an earlier release runs.

**Cost.** The two cases above. No receipt is kept for longer than it was. Speed was not measured.

**Attack.** An independent tester resent keys of 2 to 300 s on real processes, until 44 s past `kept_until`: 768 copies at each of levels 2 and 3, and none ran twice.
A reviewer of the tests saw that none showed the two releases' different times (`old-key-states-another-time`). `TestAResendStatesWhatAnEarlierReleaseDid` now does, and is expected to fail.

**A second attempt.** We stated a receipt's very end again, as release 1.1 does. `TestACopyThatIsSentInTimeDoesNotRunAgainAtLevel2` then ran a command twice.
Nor can that be done for 1.1's keys alone: a receipt of level 2 does not say which release asked for it, and a caller who lost the first answer would be given only the unsafe time.
