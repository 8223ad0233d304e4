# A stored request got `too_late`, and an undated copy was charged again

**Found by** an independent review of the stated limits, by a model.

**How it showed.** After 16 later events and five minutes, a new dated event was refused, and a copy with no date was charged. Four later sessions did the same to a session.

**Cause.** An account remembered by count alone, and kept only the highest date of what it forgot.

**Fix.** [Traces](../what-an-account-remembers.md) last a day or an hour, and the dates of those that go are kept as spans.

**Test.** `TestAnEventThatWasStoredForAnHourIsChargedAfterLaterOnes`, `TestWhatWasStoredInAnOutageIsChargedOnceOnABusyAccount` and `TestAnUndatedCopyIsNotChargedAgainAfterFiveMinutes`.

**Cost.** About 500 bytes for an account that makes 150 requests a day, and up to 9 KB.
