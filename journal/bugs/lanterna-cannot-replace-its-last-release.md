# Lanterna's modules could not replace those of release 1.1.0

**How it showed.** A cluster that ran 1.1.0's v2 refused this release's: `the record type changes within layout 1: reservations.bought is new`. So no running cluster could get a fix of the rules.

**Who found it.** That was not recorded. The entry for [the fix that caused it](grants-lose-their-cover.md) admitted it as a cost.

**Cause.** [The fix for uncovered grants](grants-lose-their-cover.md) added fields to all three layouts, and kept their numbers.

**Fix.** A module converts one record type, from the number before its own. So a cluster that began on 1.1.0 numbers each layout one higher, and takes its modules from `examples/lanterna/from110`.
Five of them are the five versions, and convert 1.1.0's record of the same layout. Two more make the later changes of layout. RULES.md has the table and the conversion.
A reservation finds its session by its slot. `dated` starts at the time of the upgrade, or the copy of a report that 1.1.0 had charged and forgotten would be charged again as a stray one.

Converting on the way to the next layout would need three modules, but would force a new tariff on whoever wants the fixes. Guessing an old reservation's price from the money that it holds would undercharge, so its report is priced as 1.1.0 would have.

**Test.** `TestTheRulesReplaceThoseOfRelease110` builds 1.1.0's modules from the history. For each version it upgrades an account with open and closed sessions, a missing request and grants of both methods, and holds every later answer to that of a copy which stayed on 1.1.0.
It also converts the fullest accounts. `lanterna-from-1.1.0.txtar` (`long`) rolls three replicas from 1.1.0 and upgrades them in the middle of a session, and the receipts answer as before. Both also require that the plain module is refused, which is the bug.

**Cost.** One rewrite of every record, with no rollback. In the script, records grew from 272 to 279 bytes. Such a cluster shows layouts 2 to 4.
What 1.1.0 did not record stays unknown. That at first let [grants lose their cover](grants-lose-cover-across-upgrade.md), and [events be charged twice](dated-event-charged-twice.md).

**Attack.** An independent tester upgraded real processes from 1.1.0 under load, kills and pauses, and found no wrong balance in 211,000 answers. Dry runs of 11 modules accepted no wrong one. Directed cases found the two bugs that the cost names.
