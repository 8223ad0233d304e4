# A thief could have `revoke` sign a change of voters

**Found by** a review of the documented limits, by a model.

**How it showed.** With an operator's key and a voter's, a test put in the state an order for a removal that had not happened. Revoking that operator signed it anew, so it outlasted the stolen key.

**Cause.** The client signed whatever order of that name one voter showed it.

**Fix.** It signs only orders that the list has carried out, and asks every voter in its file. Any that serves, and lacks the change, is enough to withhold the signature.
We did not ask for a majority, which a stale file may not have. A voter's key can still make a real change of voters, as it can without any operator's, and that is then signed.

**Tests.** `TestARevocationSignsNoOrderThatAThiefPlanted` and `TestARevocationSignsNoChangeThatAnotherVoterLacks` fail without the fix.

**Cost.** If the name has signed any order, a silent voter delays its revocation by a thirtieth of the timeout. A voter that lags just after a change leaves an order unsigned, which raises the usual alarm.
