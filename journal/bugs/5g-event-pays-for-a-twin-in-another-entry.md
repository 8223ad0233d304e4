# A 5G event paid again for an offline twin in another entry

**Found by** an independent test (a model), before the release.

**How it showed.** One message, counted online in one entry and offline in another, was charged as two. An event of data in that shape got 400 with `bad_units`.

**Cause.** Leaving out the twin left its entry with no amount. In an event, that means one message, and is refused for any other service.

**Fix.** An event's entry that asks for nothing and has only such twins is left out of the call. It gets `SUCCESS`, with no units.

**Test.** `TestAnEventsOfflineTwinInAnotherEntryIsNotChargedAgain`.
