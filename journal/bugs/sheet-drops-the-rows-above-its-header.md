# A sheet dropped the rows above its header, and misread others

Found by independent tests of price sheets, by models.

| How it showed | Cause | Fix |
|---|---|---|
| After a sort of the whole file, the prices above the header were left out in silence | Up to 49 rows were skipped as a title, unread | Such a row is refused if it parses as data, unless an empty row sets the header apart, or its key is a word unlike the others in a file that is not in order. A first fix went by the key's form alone, and missed `Austria` above `default`, and rows whose last cell is empty |
| The title `sorted_by,zone` was taken for the header | A header in lower case was trusted, so that a download would read back | Only a sheet with a number or a bool trusts it, since a wrong header cannot parse there. A download writes `="zone"` for a cell that spells a column's name |
| `44,1,5` under `prefix,price,note` was a price of 1 | Only a zero, or a row longer than others, raised the doubt | Digits are doubted beside a whole number if the heading asks for words, or if the field takes fractions and the column has words. Three digits are doubted in any column that has words |
| `44,0,5 ` with a space, and `44,1,200.00`, escaped that doubt | Both halves had to be bare digits | The two cells are joined, and given to the reader of numbers |
| Two ditto marks made one cell of the rows between them | They are sound CSV | A quoted cell of several lines is refused if it begins and ends at a separator or a line's end |

**What cannot be told.** Under `prefix,price,band`, with only digits in the last column, `44,1,5` is a sound row that a spreadsheet writes. No reader can refuse it and take sound files.

**Tests.** `TestARowThatIsMeantOtherwiseIsRefused`, `TestAFileIsReadAsItsAuthorMeant`.

**Cost.** Some files that were read are refused, with the cause and the way to write them.
