# An undated copy was charged to its SIM's next holder

**Found by** an independent review of the stated limits, by a model.

**How it showed.** An hour after a swap, the IMSI went to Bob, who paid for a copy of Ada's event.

**Cause.** Only the present holder's account was asked whether it knew the request.

**Fix.** The table `holder` names the account that last lost each IMSI. An undated event or initial request that this one remembers gets 5030.

**Test.** `TestAnUndatedCopyDoesNotFollowItsIMSIToTheNextHolder`.

**Cost.** One small row for each IMSI that was ever swapped out. Only the last holder is asked.
