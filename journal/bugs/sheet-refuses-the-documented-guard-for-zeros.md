# A sheet refused the documented guard for zeros

**Found by** an independent test of the rules and their sheets, by a model.

**How it showed.** `="0044",7` and `"0044" , 7` were refused as misplaced quotes. So was a list of numbers under any heading but `key`.

**Cause.** `encoding/csv` refuses both forms, and its lazy mode takes too much.

**Fix.** A short reader of our own takes just those two besides. A first row of words is the header of a list of numbers.

**Test.** `TestAFileIsReadAsItsAuthorMeant`.

**Cost.** None.
