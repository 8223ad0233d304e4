# A rotation took back a permission that was given later

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `rotate trust`, the archiver had its first permissions again, and stopped.

**Cause.** A rotation copied the grant of the certificate that lay in the folder.

**Fix.** `credentials` notes each caller's latest grant beside the authority, and a rotation stops if that allows more than any folder which it would renew. At first it used that grant, but an independent test of the fix, by a model, showed a narrow folder getting every method after the wide one had been removed on purpose. A grant that 1.3.0 issued was not noted. A rotation that was killed while it made a voter's folder can also be repeated now.

**Test.** `permissions-hold.txtar`.

**Cost.** One small file for each caller.
