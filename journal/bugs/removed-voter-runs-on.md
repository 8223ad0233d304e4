# A removed voter that knew only removed voters ran on for ever

**How it showed.** Seeds of `TestChangesOfVoters` and of the audit ended that way, and both had been taught to excuse it.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** Nobody spoke to a removed voter, so it learned only from those that it called.

**Fix.** Voters that serve call each removed voter's last address every five seconds, unless a member has taken that over. It calls them back, and they stand in for the voters that it knew.
If the cluster had shrunk to one member, or to half of the others that the voter knew, too few were left to convince it. From level 3 on, one peer that serves is enough, if it shows [the operator's signed order](keys-that-no-list-ends.md).
An override can lose a removal, so an order names its era. It counts for nothing if the voter, or one that it knows, is in a later era without it. The voter first gives those two seconds to say so.
Still open: below level 3 nothing is signed, and the last voter's true word is the same bytes as a forgery. The voter raises an alarm, and an operator must stop it.
Also open: a voter that missed the override, and reaches nobody who knows of it, believes a lost order. All that it sees is the same as if there had been no override, and then it must stop. Its data stays, and its error says how to start it again.
An observer that knew only removed voters never found the cluster, since voters knew no observer's address. It now gives its own in each handshake with a voter. Voters save those, pass them on, and call them once no founder is left.
One that has never run knows nobody and is known to nobody, so only a fresh `cluster.json` can help it.

**Test.** `removed-voter-knows-nobody.txt`, which fails without the fix, and `removed-voter-told-by-too-few.txtar` for the alarm. The audit's excuse is gone, and one small run with eleven changes, from release 1.1.0, passed. The simulator's operator no longer stops any voter, so `outlived` is gone too.
`removed-voter-outlives-its-witnesses.txt` was expected to fail, and passes at level 3. `removed-voter-is-shown-the-order.txtar` has real signatures, and `TestAnOrderFromAnAbandonedHistoryStopsNobody` the lost ones.
`TestChangesOfVoters` stays at level 2, where a rare seed meets the open bug and fails. `TestSignedChangesOfVoters` is the same storm at level 3.
`TestWide` is at level 2 too, and its seed 3002787 met the open bug at 0d65f6c: a learner was cut off while it and one of its two voters were removed, and the other's word only raised the alarm.
`TestAnObserverThatKnowsOnlyRemovedVotersFindsTheCluster` was expected to fail, and passes. `observer-knows-nobody.txtar` does the same with real processes.
No cluster serves at level 2 any more, and [the stand-ins are gone](../evidence-for-every-right.md). The lost order is a limit, whose safe side `TestAVoterThatALostOrderStopsKeepsItsDataAndCanReturn` holds.

**Cost.** Each voter makes one connection every five seconds for each removed voter, for ever. Another replica that listens there, and is no member, logs a warning.
If there are observers, each voter makes one more, and up to eight once the founders have gone. It never forgets an observer, and keeps at most 4,096. Handshakes gain a field, which 1.1.0 ignores.

**Attack.** An independent reviewer found that the simulator's `outlived` does excuse runs that passed before. No rule on unsigned lists can do without it: the last voter's true word is the same bytes as a forgery by a removed key. It also excused a voter whose only known peer was still there to convince it, and no longer does. The observer's half now has `TestAnObserverThatKnowsOnlyRemovedVotersFindsTheCluster`.

**Attack.** An independent tester moved real voters past ones that slept, in four random runs, and lost no answer. But a learner's word on observers [could break every handshake](observer-addresses-break-every-handshake.md).
