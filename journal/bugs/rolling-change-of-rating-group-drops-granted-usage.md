# A rolling change of `--rating-group` dropped granted usage

**Found by** an independent test of the stated limits, by a model.

**How it showed.** 50 MB were granted by one gateway, and refused as `other_unit` by the next.

**Cause.** A report was read only by the table of the gateway that got it.

**Fix.** The gateway passes on every counter, and the rules take the one in their grant's unit. Gateways also [compare their terms](../gateways-compare-terms.md).

**Test.** `TestAReportIsChargedInTheUnitOfItsGrantAfterAChange` and `two-tables.txtar`.

**Cost.** Longer commands for peers that report seconds beside octets. Inside the loop that draws on grants, the choice took the costliest request from 93% of its fuel to 98%. As a pass of its own, it takes 94%.
