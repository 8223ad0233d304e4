# Gateways under different names could disagree in silence

**Found by** an independent test of the fixes, by a model.

**How it showed.** A gateway with another `--home-mcc` started beside the others, if its credentials had another name.

**Cause.** Gateways compared their terms through receipts, which are private to a name.

**Fix.** The rules [keep a hash of the terms](../gateways-compare-terms.md#a-record-after-all).

**Test.** `two-callers.txtar`, `two-tables.txtar` and `TestTheFirstTermsStayUntilTheyAreReplaced`.

**Cost.** One record that is no account. Other terms now need `--new-terms` even if no gateway is running.
