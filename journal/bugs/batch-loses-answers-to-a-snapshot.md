# A file's answers were lost to a restart, or to another caller's files

**Found by** a model's review of the documented limits.

**How it showed.** If a run was interrupted and every voter then loaded a snapshot, `--answers` lacked calls that had run. So it did if another caller began thousands of files.

**Cause.** The latest answers were only in memory, where the file that had been idle longest gave way.

**Fix.** From level 5 a snapshot carries them. They stay outside the digest, since each has its own hash and replicas differ in their room. As receipts they would have charged every call to the quota. The caller that holds most now gives way first.

**Test.** `TestASequencesAnswerOutlastsASnapshot` and `TestOneCallersSequencesPushOutNoOthersAnswers`.

**Cost.** A snapshot grows by about 40 bytes and the reply for each such answer, and by under 64 MiB in all.
