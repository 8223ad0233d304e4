# The alarm for a stopped archiver blamed a trouble that had passed

**How it showed.** An archiver was stopped just after a stall, when its last report said "no replica serves". All three voters served, and their alarm still gave that reason two minutes later. It did not say that the archiver had gone, so `gap.txtar` failed.

**Who found it.** A developer who ran the scripts with stalls, to find tests that fail now and then.

**Cause.** A replica keeps an archiver's last trouble, and advised checking on the archiver only if there was none.

**Fix.** After ten seconds without a report, the alarm for an archive that is behind gives both the trouble and that advice.

**Test.** `TestAnOldTroubleDoesNotHideThatAnArchiverHasGone` fails without the fix.

**Cost.** None.

**Attack.** An independent tester broke a real archiver's folder. All three voters gave the trouble alone while it ran, and added the advice once it had been paused or killed for 12 s. The advice went when it resumed, a restarted voter still gave it, and the alarm ended when all was mended. Nothing was found.
