# A title of two rows was taken for the header

Found by an independent test of the fixes, by a model.

**How it showed.** The wrong column was read, and the header became a row.

**Cause.** Only the next row was searched for a second header.

**Fix.** Where every field is a string, the next 50 are. A title spelled just as Rulebook writes a header still passes.

**Test.** `TestARowThatIsMeantOtherwiseIsRefused`.

**Cost.** An early row whose values are the names of all fields is refused.
