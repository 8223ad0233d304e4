# A report on one service did not draw on a grant that was made to several

**How it showed.** A bundle was granted to two Service-Identifiers of one rating group together. Each was reported alone, within the grant, and `overrun` grew.

**Who found it.** An independent reviewer of [the fix for two services of one group](gy-grants-exceed-balance-in-one-rating-group.md).

**Cause.** RULES.md. An entry's `part` is a hash of the services that it names, and it draws only on reservations of the same part or of the whole group. So the report finds none, and its own reservation keeps it from the bundle.
Parts came with [the fix for two services of one group](gy-grants-exceed-balance-in-one-rating-group.md), whose fault was the more common.

**Fix.** An entry with no reservation of its own borrows from its group's others. A hash does not tell which services a grant was made to, so it may take the wrong one's cover, and the first fix left that lender short.
Now a reservation counts what it has `lent`. Reports borrow from the oldest first, a group that has lent is one pool, and ended reservations stay while they make up for a loan. So the group has as much cover as is outstanding, for as long.
A service that merely overruns its own grant still takes nothing from its neighbour. Storing the services in each reservation was rejected: their lists have no bound, and can overlap.
Random histories showed that in a group with a whole grant beside its services', a draw on one's own may be a loan too.

The gateway had the same fault for services with no Rating-Group, since it took the first for their group. They now share group 0.

[Pools of cover](../pools-of-cover.md) has since replaced these rules for borrowing.

**Test.** `TestAReportOnOneServiceDrawsOnTheGrantToSeveral`, `TestAReportOnOneServiceLeavesASilentServicesGrantAlone`, `TestAnEndedGrantMakesUpForALoan`, `TestAGrantToServicesWithNoRatingGroupCoversTheReportOnEach`
and `TestAGroupsGrantsArePaidHoweverTheyAreReported` each failed before its fix. The last passed 4,000 random histories, and keeps 100. `overtake` and `mix` hold the tariff to the model, which someone else changed from RULES.md alone.

**Cost.** Usage that had no grant at all can take the cover of another service in its group. Where reports borrow, a group's grants keep their terms together, and ended ones may hold money for up to 300 s.
A reservation has one more field. An update with one entry went from 18,500 to 22,900 fuel, with [the index for long requests](gy-seventeenth-group-makes-session-free.md). [One kilobyte](kilobyte-in-pieces.md) is still open.

**Attack.** An independent reviewer ran two more cases against the first fix. One report on two services that had a grant each is now paid, and was not before.
The short lender needed no third service: if one of two that share a grant reports and gets its own, the other's report drew on that newer grant first, and some usage went unpaid.

**Attack.** An independent tester ran the second fix on real processes, and found that [the remains of a grant kept a service from borrowing](spent-grant-blocks-borrowing.md). 4,715 random sessions had missed that.

**Attack.** An independent tester attacked the present rules as a whole, on real processes, and found four new bugs: see [Pools of cover](../pools-of-cover.md#attack).
