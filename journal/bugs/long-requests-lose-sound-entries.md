# A long request lost its sound entries

**Found by** an independent test (a model).

**How it showed.** One impossible report among 205 had all of its group refused. An entry that also asked in another unit was told only that, which reads as charged. And 103 entries with a `uPFID` were granted nothing.

**Cause.** The rules judge a sum as one report. The gateway's own reason outranked theirs. And it counted the entries that it adds itself.

**Fix.** A report that may be impossible stays out of the sums, as far as there is room. A reason that means "not charged" comes first. The gateway adds entries only while there is room.

**Test.** `TestAnImpossibleReportInALongRequestIsRefusedAlone` and `TestEntriesWithAUPFCountOnce`.
