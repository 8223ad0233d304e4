# An import took a balance of 1,500 for 1

**How it showed.** An independent test (a model) imported `bo,1,500` under `account,balance,note`, which a sheet refuses. It also saw `1.234` rejected beside `0.5`, which a sheet accepts.

**Cause.** The stream repeated only those checks of a sheet that need one row.

**Fix.** Both use [one survey of the file](../imports-settle-doubts-at-the-end.md). A heading that ends in `name` now counts as a sign that words belong there, so `ada,12,000` under `account,balance,name` is refused with no other row.

**Test.** `FuzzAFileIsJudgedAsASheetIs`, `TestARowThatIsMeantOtherwiseIsRejected` and `TestARowThatItsFileMakesClearIsImported`.

**Cost.** A file whose rows leave out their last cells must quote digits that follow a number.
