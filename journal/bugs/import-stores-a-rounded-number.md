# An import stored a number that a spreadsheet had rounded

**How it showed.** An independent test (a model) imported `4.47701E+11` into a field of text.

**Cause.** Sheets and imports checked only the key for what spreadsheets do to numbers.

**Fix.** `checkCells`, which both use, refuses a rounded number, a spreadsheet's error, and a long number with commas or `.0`, in every field of text. Short forms such as `1.0`, and digits between dots or spaces, pass, since versions, addresses and phone numbers look like that.

**Test.** `TestARowThatIsMeantOtherwiseIsRejected`, and `TestARowThatIsMeantOtherwiseIsRefused` for sheets.

**Cost.** Text that really is like that needs an apostrophe before it. Stored sheets are not read from CSV, so they are unchanged.
