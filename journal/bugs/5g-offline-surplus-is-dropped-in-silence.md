# An offline count far above its online twin was dropped with a success

**Found by** an independent test (a model), by reading, before the release.

**How it showed.** An entry with 1 kB online and 9 kB offline for one service paid for 1 kB, and its answer listed nothing.

**Cause.** The gateway left out the whole offline container, whatever it counted.

**Fix.** A create or an event pays for the greater count. In a later request the surplus may be traffic that an earlier one reported online, so it is not charged, and the entry is listed as `counted_online`.

**Test.** `TestAnOfflineCountAboveItsOnlineTwinIsChargedOrListed`.

**Cost.** An SMF whose offline counts span several online reports gets such a listing, and 400 for such a release, until its group is given to `--online-group`.
