# A flood of writes blinded a probation, and the next ones

**Who found it.** An independent test (a model) found the second form. The first was a known issue.

**How it showed.** Rules that spoil rows were not rolled back once 65,536 writes had been noted, which is a second of a carrier's traffic. An inconclusive probation went on noting writes after its verdict, and handed its full list to the next.

**Cause.** One list served every caller and every probation, and once it was full nobody knew who had written any row.

| Option | Verdict |
|---|---|
| Stop noting at the verdict | The list fills in a second, and a verdict can take an hour |
| Take a party that overflows for a writer of every key | A flooder becomes the source of every failure, and is then left out |
| **Give each party its own room, afresh, and beyond that note it only on keys that are listed** | Chosen, at level 7 |

A probation that began at level 6 keeps the old rule to its end, since its list may have missed a write. The search for a key's writers now uses an index, which is no part of the state.

**What is left.** An untrusted caller that has filled its room can spoil a key before anyone else writes it, unseen. That is the known issue of a value stored before the upgrade.

**Cost.** The list can reach 15 MB, in place of 0.5, if many untrusted names flood the same keys. An untrusted caller's writes beyond its room each cost a lookup while the probation lasts.

**Tests.** `TestAFloodOfWritesShieldsNoRulesThatSpoilRows`, `TestARaiseLeavesAProbationsListOfWritesAsBlindAsItWas` and `TestAProbationTakesBoundedMemory`.
