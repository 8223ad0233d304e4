# A burst of calls with large replies stopped all answers

**Found by** an independent test (a model). After three seconds of too many gRPC calls with replies of 64 KB, a replica answered none, for good.

**Cause.** Running such a call is far quicker than sending its reply, and admission saw only the running. The replies filled the budget, which closed connections before any reply was whole. Their calls came back, and ran again.

**Fix.** A name's single calls are refused while it is owed an eighth of the budget in large replies. A call counts from its start, at the size of the name's latest replies, until its own has been written.
Keeping the call's place until then would not have done: there are places for 43,000 calls, and room for 6,000 such replies. Charging the replies to the shared queue would let a client that reads nothing have other names refused.

**Tests.** `TestCallsAreRefusedBeforeTheirRepliesFillTheBudget` and `TestAReplyCountsUntilItHasLeftOrCannot`.

**Cost.** Refusals take time too. While 13,000 tries a second were refused, a replica with one core answered half of its best rate.
