# One very long request let swapped SIMs spend

**Found by** an independent test of the gateway, by a model.

**How it showed.** One peer sent an event of 4,500 entries, and got 5012. For up to two seconds, events from any swapped SIM then got 2001, and were paid.

**Cause.** The gateway takes `bad_arguments` as a sign of release 1.3.0's rules, and for a moment leaves the IMSI out of every call. But from level 5 on, arguments that fill a call's memory get that code too.

**Fix.** It draws that conclusion only from a call with no more entries than the rules allow, which is too short to fill anything.

**Test.** `TestALongRequestDoesNotLetASwappedSIMSpend`.
