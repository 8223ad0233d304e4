# One observer with too small a disk kept every new observer beneath it from serving

**How it showed.** Of 24 sound new observers, 8 never served if the first had no room for a snapshot, and 10 if one voter could not read its own.

**Who found it.** An independent review of release 1.1.0.

**Cause.** An observer copied a snapshot only from its parent, and never left a parent for that. One with no state went on offering places.

**Fix.** After five failed copies it leaves its parent, and shuns it for ten seconds. Until it has a state, it then sends its own children away too. It goes by failures and not by time, since waiting for a parent's slow copy spares the voters.
A copy that hangs never fails, so an observer also sends its children away once one copy of its first state has taken 30 s. They move only to a free place, so a voter sends no more copies at once than before.

**Test.** `TestAnObserverLeavesAParentThatGivesItNoSnapshot`, which fails without the fix.

**Cost.** An observer whose own disk is at fault now tries one parent after another. While a large state is copied, new observers may wait without a parent, or take a free place at another site.

**Attack.** An independent reviewer read the fix, and ran its test. By the code, a new observer whose disk hangs in the middle of its first copy never counts a failure, so the empty ones beneath it wait until it is stopped. The simulator now hangs a copy in the same test, which showed that, and passes with the limit of 30 s.

**Attack.** An independent tester read the limit of 30 s, ran nothing, and found no bug. By reading, observers whose first copies hang keep their places at the voters, so later ones may find none.
