# An archive's feed gave a replaced result under the new history's name

**How it showed.** An independent tester attacked [a neighbouring fix](bug-kafka-sends-a-result-that-resolve-replaced.md), with the fault build as a host that miscomputes. A lossy `vouch` forgot an archived answer, `resolve --accept-loss` chose that host's result, and the archiver went on into the new history.
`rulebook kafka --archive` sent the old result under the new name, and only then failed. `feed --archive --history NEW --until N` printed it, and succeeded.

**Cause.** An archive that leads into a history was taken to have that history's results, though it only has its batches. Writes went out once any seal covered them, and the old history's did.

**Test.** `TestALaterHistoryNamesOnlyResultsThatItHasSealed`, which is expected to fail.
