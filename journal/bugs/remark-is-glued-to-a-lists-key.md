# A remark beside a number became part of its key, in a list with one heading

**Found by** an independent test of the sheets, by a model.

**How it showed.** A list of barred numbers was saved with tabs, and one row had a remark in a column with no heading. The upgrade passed, and that number was not barred.

**Cause.** The header shows the separator. One of a single cell shows none, so the file was read with commas. A tab after it counted as space.

**Fix.** Under such a header, a key is refused if it has a tab, a semicolon or a bar outside quotes, unless it has the form of `uk|voice`. An export puts quotes around such keys.

At first a semicolon counted only in a list that also had plain numbers. An independent test of that fix, by a model, noted that a spreadsheet pads every row, and so leaves none.

**Test.** Eleven cases of `TestARowThatIsMeantOtherwiseIsRefused` fail without the fix.
