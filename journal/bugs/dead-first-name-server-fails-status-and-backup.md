# With the first name server dead, `status` and `backup` called every replica unreachable

**Who found it.** An independent test of faults that other systems have met, by a model.

**How it showed.** Every name resolved after five seconds, but `status`, `backup` and `export` gave up after three. An observer that lost its parent found no other.

**Cause.** Each attempt looked the name up afresh, within a limit of two or three seconds that was meant for the replica. Links between voters and fetches of snapshots had the same limits. A dead first address used them up too.

**Fix.** Replicas and clients dial through `internal/dial`. A look-up outlives its attempt, and if the next takes over 200 ms, the last addresses are used. A name's addresses race, 250 ms apart. A roll call first waits for each name's first look-up, up to `--timeout`, and says if that is what failed.

**Test.** `TestShortAttemptsGetPastADeadFirstNameServer` and `TestADeadAddressLeavesTimeForTheNext`.

**Cost.** While name servers are slow, one attempt may go to a name's former address. A name that never resolves delays a command once.
