# An idle Go client that was away from its first choice kept the log growing

**Who found it.** A check of the promises across a roll, by a model.

**How it showed.** The index rose about once a second for each such client.

**Cause.** It went on comparing replicas by their pings, against waits that it no longer had.

**Fix.** After a spell with no answer, it goes home at the first ping that is answered, and pings no other site.

**Test.** `TestAnIdleClientAwayFromHomeLeavesTheLogAlone`.

**Cost.** It finds the nearest other site only once it makes calls again.
