# `verify` reported flaws in a sound archive whose archiver was running

**How it showed.** Two snapshots were saved while it ran, and it reported two earlier ones as missing.

**Who found it.** An independent review of release 1.1.0.

**Cause.** It listed the snapshots once, and retention thinned them out before it got there.

**Fix.** For anything that is missing, it lists again. A snapshot that is no longer listed is passed over if the log leads past it. If it was to be the start, or the log itself has been pruned, `verify` begins again. An archive that has vanished is an error.

**Test.** `TestVerifyFindsNoFlawInAnArchiveThatGoesOn` and `TestVerifyBeginsAgainIfItsLogIsPruned` failed without the fix.

**Cost.** A `verify` that is slower than the log grows may begin again for as long as that lasts.

**Attack.** An independent reviewer read the cases in which verify begins again, for a real flaw that they might hide, and found none. The tests were rerun on busy cores and under the race detector.
