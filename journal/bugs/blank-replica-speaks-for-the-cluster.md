# A blank replica's level passed for the cluster's

**How it showed.** An independent tester restarted a cluster of level 3, and a voter with a new disk was the first to be back. `rulebook level` said that the cluster was at level 1, and `voters remove` refused for that reason.

**Cause.** Where no replica serves, both took the word of any that answered. A change of voters was planned from that replica's list too.

**Fix.** A change of voters waits for a replica that serves, until its timeout. `level` says that it cannot know, and its JSON has `unsure`. The tester's case gives neither false statement now.

**Cost.** None: a change of voters needs a majority anyway.

**Test.** `blank-voter-is-first.txtar` fails without the fix.

**Attack.** With two of three voters killed, an independent tester ran `level`, `level --raise` and `voters remove`. None made a false statement or a change.
A removal that was waiting when a second voter returned was refused, since that one did not serve yet.
