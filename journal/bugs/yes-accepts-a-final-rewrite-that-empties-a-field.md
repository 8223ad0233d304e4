# `upgrade --yes` accepted a final rewrite that emptied a field

**Found by** an independent test of the documented limits, by a model.

**How it showed.** `upgrade examples/lanterna/v3-wrong --yes` printed "data_used: changes in 50, and is EMPTIED in 50", went ahead, and left nothing to mend from.

**Cause.** An emptied field was only a warning, and any one total satisfied the guard against untried rewrites.

**Fix.** `Plan.Guard` [keeps the old rows by default](../keeping-old-rows-by-default.md) where they fit. Any value that is emptied or removed, and that no kept row holds, blocks the upgrade as `field_lost`, unless `--discard` names its field.
That covers repairs, deleted rows, cancelled timers, and the fields of tables whose layout stays, which are never kept.

**Tests.** `lost-field.txtar` and `TestARewriteKeepsWhatItDestroysOrHasItNamed`. `TestOldRowsAreKeptUnaskedOnlyWithAmpleRoom` holds the default to its bounds.

**Cost.** Such a rewrite about doubles the converted tables, until `rulebook tables drop`. With no room, even a field that is only renamed must be named.
