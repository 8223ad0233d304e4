# An edited file of calls ran again under a colleague's name

**Who found it.** An independent test (a model), of [the fix for the unchanged file](batch-runs-again-under-another-name.md).

**How it showed.** A line was added to a payout, or a typo corrected, and a colleague repeated the command with the same `--key`. Everyone was paid again. Under the first name that is refused.

**Cause.** Only the hash of the whole file was visible to other names.

**Fix.** A file with a key also claims that key with its first call, and with its last. The search for a remembered start of a file now finds other names' files too.

The key alone would catch every edit. But two applications may both call their files `january`, and any caller could then take the keys that operators are likely to use.

**What is left.** Under another name, a file whose first and last calls have both changed is taken for an unrelated one.

**Cost.** 8 KiB more of the quota for a file with a key, and two more pings. Another name's file with no key can now be guessed at without spending any quota.

**Test.** `TestAnEditedFormOfAnotherNamesFileIsRefused`.
