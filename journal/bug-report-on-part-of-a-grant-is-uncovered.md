# A report on one service does not draw on a grant that was made to several

**How it showed.** A bundle was granted to two Service-Identifiers of one rating group together. Each was reported alone, within the grant, and `overrun` grew.

**Cause.** RULES.md. An entry's `part` is a hash of the services that it names, and it draws only on reservations of the same part or of the whole group. So the report finds none, and its own reservation keeps it from the bundle.
Parts came with [the fix for two services of one group](bug-gy-grants-exceed-balance-in-one-rating-group.md), whose fault was the more common.

**Fix.** An entry with no reservation of its own or of its whole group draws on the group's others, but for those that another entry of the request names.

One case is open. A hash does not tell which services a grant was made to, so the entry may draw on the grant of a service that reports later, and that one then goes short.
Letting every entry go on to the group's others was rejected, since a service that overran its grant would take its neighbour's cover. An exact fix needs the services themselves in the request and the reservation.

**Test.** `TestAReportOnOneServiceDrawsOnTheGrantToSeveral`, which failed before the fix, `TestAReportOnOneServiceLeavesAnotherEntrysGrantAlone`, and `overtake` in the history that compares the tariff with the model.
`TestAReportOnOneServiceLeavesASilentServicesGrantAlone` is expected to fail.

**Cost.** Usage that had no grant at all can now take the cover of another service in its group. Speed was not measured.

**Attack.** An independent reviewer ran two more cases against the rules. One report on two services that had a grant each is now paid, and was not before.
The open case needs no third service: if one of two that share a grant reports and gets its own, the other's report draws on that newer grant first, and some usage goes unpaid. Twice as much did before the fix.
