# After an override, a client could follow a list of voters that the cluster had given up

**How it showed.** By reading. A replica that an override left behind, and that was not restarted, gave each new client the list with which it last served. The client went back to voters that had since been removed, and dropped any that only the lost history had removed.
And if an override lost every change of voters, no client was told, so none took back a voter whose removal was lost.

**Who found it.** An independent reviewer of the fixes for [readers of the feed](feed-reader-loses-the-cluster.md) and [abandoned lists](list-of-an-abandoned-history.md).

**Cause.** A client takes any list of another era, so it relies on the replica to be up to date. A list without changes was never sent.

**Fix.** A replica tells a client nothing until it has served since that client came. In any era but the first it also sends the first voters, which a client takes only if it had followed a change. That list goes without its era, so clients of 1.1.0 ignore it.

**Test.** `TestOnlyAClientThatWasServedIsToldTheVoters`, `TestAClientIsToldThatAnOverrideLostEveryChange` and `TestAClientGoesBackToTheFirstVotersOnlyIfItLeftThem`. They are unit tests, and failed before the fix. The last two were then adjusted to the list without its era.

**Cost.** A client that first connects to a voter in the moment between its last answer and its exit is not told of the others.

**Attack.** An independent reviewer read the fix, and found no fault that lasts. After an override, a voter that has yet to execute the first change can send a client back to the first voters, until it has. That was not run.
