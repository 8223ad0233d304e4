# A rotation took back a permission that was given later

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `rotate trust`, the archiver had its first permissions again, and stopped.

**Cause.** A rotation copied the grant of the certificate that lay in the folder.

**Fix.** `credentials` notes each caller's latest grant beside the authority, and a rotation uses it if it allows more. A grant that 1.3.0 issued was not noted, so issue it again. A rotation that was killed while it made a voter's folder can also be repeated now.

**Test.** `permissions-hold.txtar`.

**Cost.** One small file for each caller.
