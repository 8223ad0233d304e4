# A past burst at an idle replica turned admission off

**Found by** an independent test (a model). After one client had sent an observer 16,000 calls and left, an overload at the voters made another name wait 14 to 30 s, and not 0.4.

**Cause.** A replica that saw no call repeated its last report of the largest client, which was that burst's peak. Every voter scales each client's limit by the largest report.

**Fix.** A replica reports no more than it has waiting.

**Test.** `TestABurstThatHasEndedRaisesNobodysLimit`.

**Cost.** None.
