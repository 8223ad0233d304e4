# A remark beside a number became part of its key, in a list with one heading

**Found by** an independent test of the sheets, by a model.

**How it showed.** A list of barred numbers was saved with tabs, and one row had a remark in a column with no heading. The upgrade passed, and that number was not barred.

**Cause.** The header shows the separator. One of a single cell shows none, so the file was read with commas. A tab after it counted as space.

**Fix.** Under such a header, a key is refused if it has a tab outside quotes. So is one with a semicolon or a bar and then words, in a list that has plain numbers. An export puts quotes around such keys.

**Test.** Six cases of `TestARowThatIsMeantOtherwiseIsRefused` fail without the fix.
