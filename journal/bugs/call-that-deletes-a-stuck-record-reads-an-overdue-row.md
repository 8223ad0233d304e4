# A call that deleted a stuck record could read a row whose timer was overdue

**Found by** an independent test of steps, by a model.

**How it showed.** A table left with a migration, and returned. A call deleted a stuck record, and then read an expired bundle of the same key.

**Cause.** The call had to delete only the rows of the converting version's tables.

**Fix.** It must delete those of the active version's too.

**Test.** `unread-write-x-stuck-conversion.txt`.

**Cost.** None.
