# After a clean stop, one flipped bit in the last write discarded the whole log

**How it showed.** A log of 422 batches with a bit flipped in the last kept 421 after a power cut, and none after a clean stop. The loss was reported, but an operator who then needed that disk lost all since its snapshot.

**Who found it.** An independent review of release 1.1.0.

**Cause.** A clean close raises the floor to the last save, and any log below its floor was taken for one that had lost whole files.

**Fix.** Pebble ends a file with a trailer before it begins the next. So a log below its floor has lost files if its newest one leads to a trailer, and otherwise has lost only its end.
That is then recorded as damage, as when the mark shows it, and the floor is lowered afterwards. Asking instead whether the file ends in a broken record would have missed a file that was cut between two records, and a crash after our own cut.

**Test.** `TestDamageAfterACleanStopKeepsTheSavesBeforeIt`, which failed without the fix, and `TestALostEndAfterACleanStopOutlastsCrashes`.
`TestDamageNeverYieldsWrongData` took every shorter log after a clean close for a silent loss. It now allows one, but only if a write-ahead file was harmed and the disk reports certain damage.

**Cost.** None.

**Attack.** An independent reviewer ran the same harms as for [the planted records](caller-forges-log-records.md). After a clean stop every lost save was reported as certain damage, but [a flipped bit in a block's padding](flipped-padding-loses-saves.md) still cost the whole log, and is mended.
`TestDamageNeverYieldsWrongData` still fails for any shorter log that is not reported. Its new exception now also wants the rest of the disk to be readable, and the doubt to begin within the log.
