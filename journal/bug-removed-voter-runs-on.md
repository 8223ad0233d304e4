# A removed voter that knew only removed voters ran on for ever

**How it showed.** Seeds of `TestChangesOfVoters` and of the audit ended that way, and both had been taught to excuse it.

**Cause.** Nobody spoke to a removed voter, so it learned only from those that it called.

**Fix.** Voters that serve call each removed voter's last address every five seconds, unless a member has taken that over. It calls them back, and they stand in for the voters that it knew.
Still open: if the cluster has shrunk to one member, or to half of the others that the voter knew, too few are left to convince it. Believing fewer would let one stolen key stop a replica. It raises an alarm, and an operator must stop it. Lists that an operator signs would close this.
Also open: voters know no observer's address, so an observer that knows only removed voters needs a fresh `cluster.json`.

**Test.** `removed-voter-knows-nobody.txt`, which fails without the fix, and `removed-voter-told-by-too-few.txtar` for the alarm. The audit's excuse is gone, and one small run with eleven changes, from release 1.1.0, passed. The simulator's operator no longer stops a voter that knows nobody. It stops one that has been told by too few, as happened in seeds 1133 and 1140 of the first 1,300.
`removed-voter-outlives-its-witnesses.txt` is expected to fail.

**Cost.** Each voter makes one connection every five seconds for each removed voter, for ever. Another replica that listens there, and is no member, logs a warning.

**Attack.** An independent reviewer found that the simulator's `outlived` does excuse runs that passed before. No rule on unsigned lists can do without it: the last voter's true word is the same bytes as a forgery by a removed key. It also excused a voter whose only known peer was still there to convince it, and no longer does. The observer's half now has `TestAnObserverThatKnowsOnlyRemovedVotersFindsTheCluster`, which is expected to fail.
