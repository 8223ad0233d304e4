# An import took a row of totals for an account, and misread quotes and apostrophes

**How it showed.** Independent tests (models) saw `Total balance,11` double the money, an unclosed quote swallow the rows up to the next one, and `'90s club` lose its apostrophe, all in silence.

**Cause.** Only a key that was just `Total` or the like counted as a sum. The other two are well formed, and were read as a sheet reads them.

**Fix.** An import rejects all three, unless the cell is written like `="..."`. Sheets do not: `total limit` is a likely key there, Rulebook itself writes `'90s club` for `90s club`, and an upgrade's plan shows the rows. A sum that is not named in English is still found only by `--expect`.
Several messages now name their cause too: JSON lines that end in CR or lie below a comment, and `(500)`. A zero byte spoils only its row, and `.GZ` and `zstd --long=31` are read.

**Test.** `TestARowThatIsMeantOtherwiseIsRejected`, `TestAFileOfJSONLinesIsToldWhatSpoilsIt` and `exporting/timer-order.txtar`.

**Cost.** Such keys and cells need that mark.
