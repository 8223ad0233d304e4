# A paused gateway answered 5012 to the very copy that it had charged

**Found by** an independent test of the gateway, by a model.

**How it showed.** A termination ran, and its reply was lost. The gateway froze for six minutes before its resend, which then got `too_late`.

**Cause.** It checked the request's age before the pause between attempts, and each attempt got a fresh deadline.

**Fix.** No resend has a deadline beyond 225 s from the arrival, in the cluster's time. It finds the receipt, or else the request gets no answer.

**Test.** `TestACommandInDoubtIsNotRunAgainAfterItsReceiptHasGone`.

**Cost.** None.
