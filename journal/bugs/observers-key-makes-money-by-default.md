# In a new cluster, any observer's key could call any method in any name

**How it showed.** The key of an observer that was never started topped up an account, and the feed blamed the operator.

**Who found it.** An independent review of release 1.1.0. That release's documents had admitted some of it.

**Cause.** An empty list of relays allows everything, and that was a new cluster's list.

**Fix.** A new cluster's list is `-`, which allows nothing. `rulebook credentials` and `rulebook status` say so when there are observers.
An old cluster must keep its results, so it keeps its empty list. From level 3 on, `*` is stored as an entry, so voters can raise an alarm while they feed observers and no operator has chosen.

**Test.** `TestAnObserverMayPassOnNothingByDefault`, which fails without the fix, and `relays.txtar` and `relays-of-an-old-cluster.txtar`. The scripts, the drill and the audit that call through observers now run `rulebook relays '*'` first.

**Cost.** One more step when the first observer is added. It is part of level 3. A listed call can still be forged, which only signatures by callers would end.

**Attack.** An independent reviewer ran the state machine's part in histories that change the list of relays across a raise, with a snapshot at every index, and at levels 1 and 2 through release 1.1.0 too, and found no fork.

Another found that below level 3, `rulebook relays -` still let an observer call any method in the name `-`. No replica now takes a command in that name from an observer, which protects such a cluster once all its voters run 1.2.0.
`TestAnObserverCannotCallInNobodysName` fails without that. The other ways to make a first state were only read.
