# A dated copy was charged again to the owner who took its IMSI back

**Found by** an independent test of the fixes, by a model.

**How it showed.** Bob paid for an event from a clock that was 5 s fast. Ada registered the IMSI within those seconds, and paid for the copy.

**Cause.** Her SIM counted from that moment, which was before the date of the event.

**Fix.** It counts from after the other account's latest date.

**Test.** `TestADatedCopyIsNotChargedToWhoTakesItsIMSIBack`.

**Cost.** Until that date, her requests that have only an IMSI get 5030.
