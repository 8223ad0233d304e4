# A 5G session went back to the zone of its create

**Found by** an independent test (a model).

**How it showed.** A session began abroad and came home. An update that named no country then paid 73,242 for a megabyte, and not 5,859.

**Cause.** The gateway keeps no state, and took the country from the session's reference.

**Fix.** The gateway tells the rules when a request names another country, and when it names none. The session keeps the zone that it has moved to, in two bits of `refused`.

**Test.** `TestASessionStaysInTheZoneThatItLastNamed`.

**Cost.** A session whose create named no country is still at home whenever it names none. Marking those requests too would have changed the commonest command, and so the receipts that gateways of two releases share.
