# Credit expired although it had been used under release 1.3.0's v5

**Found by** an independent test of the fixes, by a model.

**How it showed.** That release's v6 set an account's expiry, or gave it notice. The subscriber sent a message during a rollback to its v5. This release's v6 then took all the credit at the old time.

**Cause.** Neither old version notes when a `charge` ran, so the entry is byte for byte the one that a `charge` just before the timer was set would leave. The rules guessed that there had been no use.

**Fix.** They no longer guess. Credit expires only if the row in `seen` shows that the account has stood still since this very timer was set. Any other timer is put off by two years, since taking credit late is better than taking it wrongly.
One year was too little: the timer waits under that v5, and is not told how late it runs (`TestUseAfterTheTimerWasDueLastsAYearToo`). Two cover a rollback that outlasts the timer by a year.
`notice` replaces such a timer even if that is earlier, so an operator who does not want to wait gives a fresh notice. Three cases became one, and a notice that ends at midnight is no longer a special one.

**Test.** `TestAChargeDuringARollbackWithinRelease130PutsOffTheExpiry`, `TestAnEventDuringARollbackWithinRelease130PutsOffANotice` and `TestAFreshNoticeReplacesOneOfRelease130`.

**Cost.** Each expiry that release 1.3.0 set comes two years late, unless `notice` is run again.
