# A store that faltered ended its readers

**Found by** an independent test of the outlets, by a model.

**How it showed.** One cut body from S3 ended a whole `restore` or `verify`, and the exporter exited if its archive's store was away.

**Cause.** The S3 library repeats requests, but not bodies. The exporter took every error of the archive for a lasting one.

**Fix.** A download goes on from where it was cut, if the object's tag is the same. The exporter waits for a bucket that cannot be reached. A folder that holds no archive still stops it, since that may be a mistyped path.

**Test.** `TestABodyThatIsCutGoesOnUnlessTheObjectHasChanged` and `kafka-waits-for-its-store.txtar`.

**Cost.** None.
