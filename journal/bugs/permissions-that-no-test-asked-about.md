# Two requests had the wrong permission, and no test asked

**Found by** the first run of a test of every path and method against every kind of credentials.

**How it showed.** A monitor could claim keys for files of calls, each of which takes room among the receipts for a month. And `Outlet` was refused to archivers and exporters that were not operators. No release has either.

**Cause.** `Position` had only read until it gained claims. `Outlet` checks its own permissions, but was missing from the table that comes first.

**Fix.** A claim needs some method, and `Outlet` is listed.
The test also plants a key and a record in a decline, a panic, a failed timer, a failed job, a stuck conversion and a rehearsal. No reply showed either to credentials that may not see them.

**Test.** `TestEveryDoorAdmitsOnlyThoseWhomTheManualNames`. It fails for a path, a method or a row of the manual that it does not cover.

**Cost.** None.
