# Two different names in a JSON call reached the rules as one

**How it showed.** müller and möller in Latin-1 were one account, so one spent the other's money. So were two halves of surrogate pairs. A field that was given twice took its last value in silence, and strings that are not UTF-8 left in replies, the feed and exports as U+FFFD, with no way to tell them apart.

**Who found it.** An independent review of release 1.1.0.

**Cause.** `encoding/json` replaces what is not text, in both directions, and decodes an object into a map.

**Fix.** The [new decoder](json-arguments-escape-the-budget.md) refuses such strings, and a repeated field, as `bad_arguments`. A file of calls refuses a line that repeats `method` or `args`.
On the way out, a field with such a string is followed by `NAME:base64`, and the feed adds `keys_base64`. We did not write the bytes as lone surrogates: strict readers refuse those, so one caller could have stopped a consumer of the feed.

**Test.** `TestTwoNamesInJSONNeverBecomeOneAccount`, which failed without the fix, `TestJSONThatCouldMeanTwoThingsIsRefused`, `TestAStringThatIsNotUTF8AlsoLeavesAsBytes` and `TestKeysThatAreNotUTF8AlsoLeaveInBase64`.

**Cost.** JSON that was taken before is now refused, even as the resend of a call that an older binary ran. The added fields appear only beside strings that are not UTF-8.

**Attack.** An independent reviewer fuzzed the new reader against that of 1.1 (420,000 inputs) and against `encoding/json` (730,000, kept as `FuzzJSONAgainstTheStandardLibrary`), and searched the client, the command line and the server for other readers of arguments. The only differences were the intended refusals.
