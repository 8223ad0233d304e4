# A repair with neither flag shed old rows that `--keep-old` had asked for

**Found by** a reading of the code, by a model, and then shown on the real programs.

**How it showed.** A key with no room for its old row was stuck. `upgrade --repair` converted it and dropped that row, though the manual asks for `--no-keep-old`. A rehearsal stopped that only if its sample had such a key, and a field changed.

**Cause.** An activation says only whether to keep the rows. With neither flag, a repair said no.

**Fix.** The status says whether the migration keeps them, and such a repair says the same. A replica of 1.3.0 does not tell, and a repair through one did shed such a row if it skipped its rehearsal. There the client now looks for the table that holds them.

**Test.** `repair-keeps-old-rows.txtar`.
