# A snapshot that was pruned while it loaded was called forged

**Who found it.** An independent test (a model), with two archivers and a short `--keep`.

**Cause.** A reader looks for the signature only once it has read the open file to its end. By then the other archiver had removed both.

**Fix.** If there is no signature, the reader opens the snapshot again. Pruning removes that first, so the flaw is then "missing", which every reader already puts down to pruning.

**Test.** `TestASnapshotThatIsPrunedWhileItLoadsIsNotCalledForged`.
