# One compilation that went wrong lasted until a restart

**Found by** a review of the design, by a model.

**How it showed.** A module that was damaged in memory was refused, and still was after the state had been rebuilt. And if the part of a module that is compiled later failed to compile, calls were interpreted for good, with no word in the log.

**Cause.** The loader remembered a refusal under a hash that it had not checked. The sandbox dropped the error, and took the work for done.

**Fix.** Bytes that fail to load, and lack their hash, are reported as damage, so the replica rebuilds. A later compilation that fails is logged, and tried again after a minute.

**Tests.** `TestAModuleThatWasDamagedInMemoryIsNotRefusedForGood` and `TestACompilationThatFailsLaterIsReportedAndCanBeRepeated`.

**Cost.** None.
