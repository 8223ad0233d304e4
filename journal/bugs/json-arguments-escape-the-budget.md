# A caller made a replica take 2.6 GB with 64 MiB of JSON

**How it showed.** 64 bodies of 1 MiB, each a list of tiny objects, took forty times what the budget charged for them.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The whole text was decoded into maps and slices before any type was looked at.

**Fix.** The text is checked to be well formed, and then read where it lies, as the declared type directs. The first mismatch ends that, and so does a list that takes the wire form past the limit on arguments. The same code as before writes the wire form, so a resend has the same bytes.

**Test.** `TestArgumentsInJSONStayWithinTheBudget`, which failed without the fix, `TestALongListIsGivenUp` and `TestSpacesAndEscapesChangeNoArgument`.

**Cost.** None known. Flat arguments take the same short way as before. Speed was not measured.

**Attack.** An independent reviewer fuzzed the reader for [its results](two-names-in-json-become-one-account.md), and only read its bounds on memory. That found nothing.
