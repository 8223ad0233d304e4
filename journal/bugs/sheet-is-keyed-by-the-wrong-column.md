# A price file was keyed by its row numbers

**Found by** an independent test of the rules and their sheets, by a model.

**How it showed.** `id,prefix,price` passed with `--yes`, and a call that costs 10 was charged 900.

**Cause.** The check for a moved key looked only among unused headings, and this key was a field too. Nothing compared the key of a module that came with its rows.

**Fix.** The check covers fields. The plan blocks any other heading of the key as `sheet_rekeyed`, unless every present row stays.

**Test.** `TestAKeyThatIsAFieldIsSeenToMove` and `sheets.txtar`.

**Cost.** To rename the key's column and change prices at once takes `--force`.
