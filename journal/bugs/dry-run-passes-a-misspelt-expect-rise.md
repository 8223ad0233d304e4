# A dry run passed a misspelt `--expect-rise`

**Found by** an independent test of writing rules, by a model.

**How it showed.** The dry run said that the upgrade would go ahead, and the upgrade was refused.

**Cause.** A rehearsal tried the activation without its terms of probation.

**Fix.** It gets those too, through the same code as the activation. The command line also allows a space after each comma.

**Test.** `declines.txtar`.

**Cost.** None.
