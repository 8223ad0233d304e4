# A batch lost answers when its replies grew

**Found by** an independent test of the clients, by a model.

**How it showed.** After 20,000 small replies came 4,000 of 40 KB. Nothing failed, and 2,809 answers were lost for good.

**Cause.** The window went by the largest reply so far, so 4,096 calls were under way when the first large one came. Their replies were more than a replica keeps unread, or remembers.

**Fix.** With `--answers`, each call counts for the most that its reply's type can take, and 7 MiB may be under way. An upgrade that enlarges a reply's type in mid-run is still noticed only by the first large reply.

**Test.** `TestRepliesThatGrowNeverOverfillAReplica`.

**Cost.** With `--answers`, methods whose replies have a string or a slice run 56 calls in each round trip, and not 4,096. Having the state machine count unacknowledged replies would avoid that, but needs a new format of commands.
