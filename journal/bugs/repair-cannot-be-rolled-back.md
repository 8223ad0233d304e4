# A repair could not be rolled back by hand while its migration ran

**How it showed.** At level 3 the rollback was refused, although a repair changes no layout. Promise 58 has no such exception.

**Who found it.** A comparison of the documents with the saved list of promises.

**Cause.** [An earlier fix](rolled-back-repair-goes-on-converting.md) refused it, so that the repair's conversion could not go on under other rules. The mark that a migration needs a repair came later, and only a probation used it.

**Fix.** The refusal is gone. A rollback by hand sets the same mark, and the command says what that means before it asks. Below level 3 it says that the conversion will go on.

**Test.** `repair-rolled-back.txt` fails without the fix. `repair-rolled-back.txtar` covers the warning and the alarm.

**Cost.** A result changes at level 3. After such a rollback, calls that need an unconverted record are refused as retryable until an operator chooses a conversion.

**Attack.** An independent tester followed such a rollback with a power cut, an export, a backup, `verify`, a restore and a new repair, on real processes. All were right. The command line of release 1.1.0 rolls back with no warning.
