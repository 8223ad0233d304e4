# A dry run said that an upgrade would go ahead, and the upgrade was then refused

**Found by** a reading of the code, by a model, and then shown on the real programs. No release had it.

**How it showed.** `upgrade --dry-run` exited with 0 while timers awaited a repair, and for a repair that level 4 refuses.

**Cause.** A replica refuses those before they are ordered, and the rehearsal asked only the state machine.

**Fix.** The rehearsal of an upgrade or a job goes through the same check.

**Tests.** `timers.txtar` and `harmful-at-level-4.txtar`.
