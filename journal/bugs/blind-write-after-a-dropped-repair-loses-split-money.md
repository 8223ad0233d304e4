# A write that did not read skipped a sound record's conversion, and lost its money

**Who found it.** An independent test of timers, jobs and conversions, by a model.

**How it showed.** A conversion moved each balance to a table of its own, and its repair was rolled back. Calls that only put the record then left 192 of 200 accounts with no balance and no kept row.

**Cause.** A write that had not read could replace any stuck record. That was sound while a conversion could make only the record. It also counted every record that awaited a repair as stuck.

**Fix.** From level 5, no call passes over a conversion that has not failed. It may pass over a failed one only if it leaves nothing that the conversion could make (`internal/machine/stuck.go`).
So it may replace the record if the rules have nothing else, and otherwise must delete the key's row of every table. That also lets a key with timers or other rows be deleted, which only a repair could free before.
At level 4 a replica refuses such a rollback before it is ordered. A failed probation cannot be caught there, so only the raise is a whole fix.

**Test.** `unread-write-x-stuck-conversion.txt`, `TestEqualAccountsEndEqual` and `harmful-at-level-4.txtar`.

**Cost.** Rules with several tables need a method that deletes from them all, to get rid of a stuck key.
