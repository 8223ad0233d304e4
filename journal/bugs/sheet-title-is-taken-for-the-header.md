# A sheet's title was taken for its header

**Found by** an independent test of the rules and their sheets, by a model. The journal had admitted the last three.

**How it showed.** Under the title `Zone`, each whole line became a key. `(2 rows)`, a second header in other letter case, and a `Total` above an `Average` all became rows. `44,0,5` was a price of 0, a key with separate accents matched nothing, and half a surrogate pair became U+FFFD.

**Cause.** The first row that named the fields won, and each row was judged alone.

**Fix.** A row of one cell gives way to a wider header. The others are refused with their rows' numbers. `44,1,5` is still two cells in a file whose rows all have three, since nothing there says otherwise.

**Test.** `TestAFileIsReadAsItsAuthorMeant` and `TestARowThatIsMeantOtherwiseIsRefused`.

**Cost.** Reading a file takes more memory, since each cell is also kept as it was written.
