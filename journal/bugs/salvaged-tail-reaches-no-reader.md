# The last writes of a salvaged file reached no reader

**How it showed.** An independent tester of [the fix for salvage's warning](salvage-understates-the-loss.md) salvaged a cluster under load. Three top-ups were in the restored balances, and in no feed or archive. Our new advice, to read on from `final_index`, was refused.

**Cause.** `salvage` replays the log beyond what was ever released, and threw the results away. A restored cluster's feed begins after them.

**Fix.** It writes them to `FILE.feed`, which `rulebook feed` and `rulebook kafka` take as an `--archive`. The file names its history and both its ends, so a reader that would leave a hole is refused. So is one that would skip a write that was not final.

**What failed.** The file first held lines of JSON, which the exporter could not send. Parsing them would not do: they lack the types that `--quoted` needs, and a string that is not UTF-8 cannot be read back. So it holds the writes' own bytes, and the descriptions of their versions.

**Test.** The last steps of `salvage-between-histories.txtar`, and `TestAnExporterSendsWhatWasSalvaged`, which fail without the fix. `TestASalvagedFeedSkipsNothing` has the refusals.

**Cost.** A second file, with a record for each write since the snapshot. Only `rulebook` reads it. At first it had [no checksum](damaged-salvaged-feed-is-believed.md).

**Attack.** Another independent tester showed on real processes that [the file may begin after the archive has ended](salvage-feed-leaves-a-hole-after-the-archive.md). In three salvages under load, of about 4,000 answers each, the file agreed with the archive, the answers and the restored state. None had a migration. The file then still held lines.
A third tried the present form on real processes, in seven salvages of Lanterna under load. Four files spanned six versions, with two migrations and a rollback, and two salvages came during a migration. The lines, plain, quoted and filtered, matched the live feed and the answers.
So did three topics each time, one from an exporter that was interrupted six times. A cursor after a write that was not final was refused, and so were 60 of 60 cut files. That refusal also meets an exporter that is run again after it has sent such a write itself.
But of 200 files with one bit flipped, 92 gave a wrong line and no error.
