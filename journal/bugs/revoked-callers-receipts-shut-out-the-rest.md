# A revoked caller's receipts left the others an eighth of the quota for 25 hours

**Who found it.** A review of the documented limits, by a model.

**How it showed.** One caller filled the quota of long-lived receipts, and was revoked. Of another's 200 calls, which the quota would hold, 129 were refused.

**Cause.** Its receipts counted until they expired.

**Fix.** From level 5, the receipts of a name that was revoked in the last 25 hours do not count against other callers.
We could not drop them, since a successor may resend those calls. Nor could we leave them out of the quota's figure, since a successor's own receipts have the same owner. For that reason a successor gains no room.
The excess counts for the guard on memory, and the ceiling goes by all that is held.

**Tests.** `TestOneCallersReceiptsShutOutNoOtherOnceItIsRevoked` and `TestAHoardGivesWayOnlyFromLevel5AndWithinTheCeiling` fail without the fix.

**Cost.** Each such revocation lets the long-lived receipts take up to one quota more, for a day.
Until the caller was revoked the others still had an eighth, [which is now a half](one-callers-receipts-leave-the-rest-an-eighth.md). Short-lived receipts are left to expire, within six minutes.
