# A second release was charged, under a number that the first had skipped

**Found by** an independent test (a model).

**How it showed.** Releases with the numbers 3 and then 2 both got 204, and both paid.

**Cause.** A closed session lets a skipped number run, for an update that its end has overtaken.

**Fix.** The rules decline a second termination as `session_closed`.

**Test.** `TestASecondReleaseUnderASkippedNumberIsRefused`.
