# A long report paid money for bundled grants

**Found by** an independent test of the gateway, by a model.

**How it showed.** With 205 entries, usage that a bundle had covered cost 1.46.

**Cause.** The gateway added up every group's services, and a sum draws only on its whole group's grant.

**Fix.** It adds up as few groups as will do. The rules decline a sum whose group has a grant to one service, so that request gets 5012 and can be sent in parts.

**Test.** `TestALongReportIsChargedOnItsServicesGrantsOrRefused`.

**Cost.** None.
