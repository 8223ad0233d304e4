# Another request under a used number got 2001, and was never charged

**Found by** an independent test of the gateway, by a model.

**How it showed.** Six minutes after update 1, a termination with number 1 closed the session, and its 360 seconds were free.

**Cause.** Any request with a number that had run was taken for a copy.

**Fix.** The rules decline it as `number_reused` if it is dated over 120 s after its session was last heard, or ends a session that is open. The gateway answers 5012 to a `repeated` request that is too new to have lost its receipt. That second test was first put in the rules, but their random histories send copies with no receipts, and rightly failed.

**Test.** `TestAnotherRequestUnderAUsedNumberIsDeclined` and `TestOnlyACopyGets2001UnderAUsedNumber`.

**Cost.** A late copy from a clock that is over 120 s fast gets 5012 in place of 2001.
