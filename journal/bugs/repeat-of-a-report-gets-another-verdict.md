# A repeat with no receipt could succeed for a refused report, or fail for a charged one

**Found by** a reading of the notes on earlier bugs (a model).

**How it showed.** Entries from the 32nd on were judged anew, by a later age. And the gateway refused every late copy of a long report, since the account did not know whether it had believed it.

**Cause.** The account kept too few verdicts.

**Fix.** A request's trace says whether any entry was refused, in spare bits of its last byte. A copy of one that had none succeeds, with the reason `charged_before` if it is so large that the gateway would doubt earlier rules. A repeat of the last request is declined as `too_late` if an entry without a bit of its own was refused. A bit for each of 204 entries would have changed every layout.

**Test.** `TestARepeatIsNeverToldThatARefusedEntryWasCharged` and `TestALateCopyOfALongReportThatWasChargedSucceeds`.

**Cost.** After a rollback, the rules of 1.5.0 read such a trace as undated for its hour, and so do not compare a copy's date with it.
