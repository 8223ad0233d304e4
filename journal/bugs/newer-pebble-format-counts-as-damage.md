# A log in a newer format of Pebble was discarded as damaged

**How it showed.** A sound log whose marker named a later format opened with no batches. Any release that updated Pebble could have written one, and a rollback would then have cost each voter its log.

**Who found it.** An independent review of release 1.1.0.

**Cause.** We asked Pebble for its newest format, and took every error from it that was no errno for damage.

**Fix.** The format is named, and a log whose marker names a later one is refused before anything reads or repairs it. We read the marker's name, and not the text of Pebble's error.

**Test.** `TestALogInANewerFormatOfPebbleIsLeftAlone`, which failed without the fix, and now also checks the message. `TestALogIsInTheFormatOfPebbleThatEveryReleaseOpens` holds the number.

**Cost.** A flipped bit that raises the number in that name needs an operator, as an unknown format of a snapshot does.

**Attack.** An independent reviewer read the check, and opened logs that 1.1.0 had written, which are still taken. Nothing was found.
