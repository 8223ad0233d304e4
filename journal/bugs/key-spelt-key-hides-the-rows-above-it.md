# In a sheet with no fields, a key spelt `key` hid the rows above it

**Found by** an independent test with generated files, by a model.

**How it showed.** A list headed `Prefix` had the keys `uk|voice`, `key` and `N/A`. It was read as the one key `N/A`, with no error.

**Cause.** Such a sheet's header is the first row that says `key`. The rows above it passed for a title, since they looked unlike those below.

**Fix.** Without fields, two rows right above the header are refused, and so is one with no letter.

**What cannot be told.** `Barred`, `key`, `admin` is a title, the header and one key, as the manual says. An author who meant a heading and two keys writes the same bytes.

**Test.** `TestARowThatIsMeantOtherwiseIsRefused`.

**Cost.** Such a sheet's title of several rows needs an empty row below it.
