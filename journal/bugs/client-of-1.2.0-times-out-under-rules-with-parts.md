# Every call of a Go client of 1.2.0 timed out under rules with parts

**Found by** [a review of parts and sheets](../reviews/parts-and-sheets.md), by a model.

**How it showed.** After the first upgrade with a table, a timer or a sheet, such a program waited out each timeout, though a call that it had already encoded did run.

**Cause.** Its parser refuses the description. It then hangs up, and takes that for a fault of the replica.

**Fix.** A replica knows such a client by its handshake, and by its not asking for compressed descriptions. Its status names them, and `upgrade` refuses the first rules with parts while one is connected.
Under such rules the stream ends before any call is taken, with a message that says why. Its code is `revoked`, since that client tries again after any other. A dev cluster has no handshake, and cannot tell.

**Test.** `client-of-1.2.0-meets-parts.txtar`.

**Cost.** A client that was turned away stays ended, so its program needs a restart even after a rollback.
