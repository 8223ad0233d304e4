# The quotas can allow more than the machines' memory holds

**How it showed.** [An attack](../attacks.md#what-is-left) took every replica to 4.7 GiB with large replies. The default quotas need 30 GiB when they are full, whatever the machines have.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** `init` runs on any computer, and knows nothing of the replicas' machines. `rulebook quotas` checks a raise, but only against the replicas that answer, and nothing checks a voter that joins later.

**Fix.** None yet. We weighed these, and built neither.
A replica that refuses calls when its own memory is short still executes those that the others take, and cannot tell which calls add records.
A leader could lower the quotas to fit. If it did so early, it would refuse the calls of clusters that work today with quotas that they never fill. If it did so late, one burst of large replies would get there first.
It would also have to choose between records and receipts, and whether one small voter may limit all the others.

**Test.** `TestTheStateNeverOutgrowsItsMachines` is expected to fail. It gives a replica a small figure for its memory, and does not really run it out.

**Cost.** None.
