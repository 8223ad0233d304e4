# A power cut took a finished batch's answers

**Found by** an independent test of the core, by a model.

**How it showed.** Seven seconds after `call --batch` had succeeded, a power cut left its `--answers` file empty.

**Cause.** Neither the file nor its folder was ever synced.

**Fix.** Both are synced when the file is opened. The file is synced again before the report, and after every 2,048 answers or 1 MiB, so that the replicas still remember those that a cut takes.

**Test.** `TestAPowerCutAfterACommandTakesNoneOfItsFiles`.

**Cost.** One sync for every 2,048 answers.
