# Where the old rows did not fit, `upgrade --yes` accepted a rewrite that garbled a field

**Found by** the model that fixed [the emptied field](yes-accepts-a-final-rewrite-that-empties-a-field.md), which left it open.

**How it showed.** With the records at over a quarter of their quota, a conversion that cut a name short went ahead, and was final.

**Cause.** Only an emptied or removed field blocked, since a new unit looks like a garbled value.

**Fix.** Unless the operator has chosen `--keep-old` or `--no-keep-old`, any field whose value is replaced and not kept blocks as `field_lost`, until `--discard` names it. A row or a timer that is only added does not. At first nor did a field that had been zero, until an independent test, by a model, lost which accounts were barred.

**Tests.** `lost-field.txtar` and `TestARewriteKeepsWhatItDestroysOrHasItNamed`.

**Cost.** A sound change of unit needs one of those flags where room is short, and at level 4.
