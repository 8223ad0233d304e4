# An upgrade put off every expiry by a year

Found by an independent test of the fixes, by a model.

**How it showed.** A timer that release 1.3.0 had set moved a year on, with no use of the account.

**Cause.** A missing row of `seen` counted as use.

**Fix.** With no row, the last top-up and the last request of credit control decide.

**Test.** `TestAFreshNoticeReplacesOneOfRelease130`.

**Cost.** Such a notice still waits until a year after those. Other use under 1.3.0's v5 leaves no date, and does not put off such a timer.

**Undone,** since that cost [was the worse bug](credit-expires-after-use-under-1.3.0.md).
