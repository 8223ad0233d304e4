# A removed voter's key made itself a voter's again, or stopped every voter

**How it showed.** This is `removed-voters-key-returns` and `removed-key-stops-the-cluster`. A voter on an empty disk, or one that was down during a removal, met the removed key first. It took that key's list of voters, and every other replica took the list from it.

**Who found it.** An independent review of release 1.1.0. That release's documents had admitted some of it.

**Cause.** A list from any handshake was believed, saved and passed on as if it came from the log, and a replica stopped for good on it.

**Fix.** `cluster.Book` now keeps the replica's own list apart from what each peer last said, under four rules. Only the own list is saved and passed on. A replica that serves listens to nobody. One that does not tries the members that peers add to its list. It takes a member for removed only on the word of a majority of the other voters.
The majority leaves out the member in question, or nobody could tell one of two voters. A newer member that serves may stand in for a voter that has gone, but never alone: otherwise a voter that was removed before two moves could never be told.
The simulator now runs the same book. Clients get a list only from a replica that serves. A status now shows the replica's own list, so the commands poll again if another replica knows of other voters than the first to answer.
Not closed: until it has heard a majority, a replica that does not know of the removal still takes that key's other packets.

**Test.** `TestARemovedVotersKeyStaysDead` and `TestARemovedKeyCannotStopTheVotersThroughOneThatWasAway`, whose sleeps became waits. The first also asks the replica that forgot. Both fail on the commit before the fix. `sleeper-finds-the-cluster.txt` holds what must not be lost.

**Cost.** A removed voter needs a majority to stop, and not one peer: see [what is left of that](removed-voter-runs-on.md). A handshake's answer gains the field `serves`, which 1.1.0 ignores. Replicas of 1.1.0 still believe each other. Speed is unmeasured: the loop checks one context at each turn.

**Attack.** An independent reviewer forged handshakes and packets in the simulator, with the keys of a learner, a removed voter and a member on no list. Two ways in were closed, and four stayed open at the time: see [the keys that no list ends](keys-that-no-list-ends.md).
