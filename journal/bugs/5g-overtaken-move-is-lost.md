# A 5G session stayed in its old zone if the update that moved it was overtaken

**Found by** an independent test (a model).

**How it showed.** 10 MB at home cost 732,420, and not 58,590.

**Cause.** Only the latest request could move a session, since nothing said whether a later one had named a zone.

**Fix.** A spare bit of a request's trace says that it named none. An overtaken request moves its session if that holds for all that overtook it. A number in the session would have changed every layout.

**Test.** `TestAMoveThatIsOvertakenStillChangesTheZone`, `TestAMoveThatALaterOneHasOvertakenChangesNothing`.

**Cost.** One more pass over the traces, only for an overtaken request that would change the zone. The move is still lost if the account has forgotten the latest request, which takes an hour or 256 others.
