# One observer with too small a disk kept every new observer beneath it from serving

**How it showed.** Of 24 sound new observers, 8 never served if the first had no room for a snapshot, and 10 if one voter could not read its own.

**Cause.** An observer copied a snapshot only from its parent, and never left a parent for that. One with no state went on offering places.

**Fix.** After five failed copies it leaves its parent, and shuns it for ten seconds. Until it has a state, it then sends its own children away too. It goes by failures and not by time, since waiting for a parent's slow copy spares the voters.

**Test.** `TestAnObserverLeavesAParentThatGivesItNoSnapshot`, which fails without the fix.

**Cost.** An observer whose own disk is at fault now tries one parent after another.

**Attack.** An independent reviewer read the fix, and ran its test. By the code, a new observer whose disk hangs in the middle of its first copy never counts a failure, so the empty ones beneath it wait until it is stopped. The simulator cannot hang a copy, so that was neither shown nor mended.
