# Naming an answer's history raced with a change to the list of voters

**How it showed.** `TestHTTPAcrossAnUpgrade` failed once under the race detector, in a run of all of `internal/server`.

**Who found it.** The race detector. Who ran it was not recorded.

**Cause.** Any goroutine may ask for the history's name, which is made from the cluster's id. That was read from the replica's cluster file, which its loop replaces whenever the book of voters changes.
The id itself never changes, and we saw no wrong name.

**Fix.** The id is copied once, when the replica is made. We read the other uses of that file in package `replica`.

**Test.** None of its own. The tests of `internal/server` under `-race` show it now and then.

**Cost.** None.

**Attack.** An independent reviewer read the fix, and found no fault: the copy is made once, before any other goroutine can read it.
