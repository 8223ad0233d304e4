# The 5G gateway never registered again with an NRF that takes heartbeats for a forgotten profile

**Found by** an independent test (a model).

**How it showed.** A mock answered 204 to every heartbeat, and got no second registration.

**Cause.** The gateway registered again only after a refusal.

**Fix.** Every eighth heartbeat is the whole profile.

**Test.** `TestTheGatewayStaysRegisteredUntilItStops`.
