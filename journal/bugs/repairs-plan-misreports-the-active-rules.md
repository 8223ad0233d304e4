# A repair's plan said that the active rules refused calls that they answered

**Found by** an independent test of the safeguards, by a model.

**How it showed.** A call on a record that was not yet converted was shown as `was refused`, though it had been `ok`.

**Cause.** The replay refused any call whose key was stuck, or far behind with its timers. But a real call may delete a stuck key, and catches up over tries that no replica remembers.

**Fix.** From level 5 the replay catches up, and leaves stuck keys to the machine's own code. At level 4 its digest must match that of 1.3.0.
Such a key moves no total, since only one version knows its worth.
The plan now also says which records have timers that keep their old code, and `rulebook timers` says when a rollback holds some.

**Tests.** Those in `untried_test.go` that begin with `TestARepairsPlan`, and `TestTheListOfTimersSaysThatSomeAreHeld`.

**Cost.** None.
