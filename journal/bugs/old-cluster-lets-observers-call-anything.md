# A cluster that began below level 3 let an observer's key call anything, for as long as nobody set a list

**Found by** a reading of the stated limits, by a model.

**How it showed.** Such a cluster has no list of relays, and no list allowed every call in every name. An alarm said so, but only while a voter fed an observer.

**Cause.** Level 3 changed the default for new clusters alone, so that a raise would not turn away the clients of observers.

**Fix.** The raise to level 5 turns an unset list into `-`, in the state machine, at the raise's own index. While the cluster has observers, the raise is refused until an operator sets a list, since only they know what it should allow.

**Test.** `relays-of-an-old-cluster.txtar`.

**Cost.** One more upgrade step for such a cluster. An observer that is down at the raise refuses calls with the retryable `not_relayed` on its return, until a list is set. Level 4 is as it was.
