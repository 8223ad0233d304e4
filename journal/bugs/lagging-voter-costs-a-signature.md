# A voter that lagged made `revoke` leave a change of voters unsigned

**Found by** a model's reading of [an earlier fix](revoke-signs-a-thiefs-order.md), which had listed it as a cost.

**How it showed.** In a test, one voter served and had yet to run a promotion. Revoking the operator who had signed that left it void, with an alarm.

**Cause.** The client asked each voter once, and took any that lacked the change as proof of a forgery.

**Fix.** It asks again, for a quarter of its timeout, and five seconds at most. A voter's objection stands until that voter withdraws it, so a thief gains nothing by silencing one meanwhile.

**Test.** `TestARevocationWaitsForAVoterThatHasYetToRunTheChange` fails without the fix.

**Cost.** A forged order delays a revocation by that long. A voter that serves and lags for longer still leaves the alarm, which says how to sign the order.
