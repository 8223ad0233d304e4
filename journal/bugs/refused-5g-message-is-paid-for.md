# A 5G message that was refused was then paid for

**Found by** an independent test (a model).

**How it showed.** A marked copy overtook its first in a paused gateway, and got `first_not_found`. The first then ran.

**Cause.** The copy only looked for a receipt, and left the id free.

**Fix.** The copy takes the id with a call that the rules decline, and looks for the first only if the id is taken.

**Test.** `TestAFirstThatItsMarkedCopyHasOvertakenEndsAsThatDid`.

**Cost.** One more call for such a copy whose first has run, and nine fewer for one whose first has not.
