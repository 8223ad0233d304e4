# A monitor could list the keys of stuck records

**Found by** an independent test of the clients, by a model.

**How it showed.** `migration stuck` gave telephone numbers to credentials with only `--read status`.

**Cause.** `Progress` put the keys in every reply.

**Fix.** Only an operator gets them, and the command says so.

**Test.** `TestUpgradeRefusedStuckAndRepaired`.

**Cost.** None.
