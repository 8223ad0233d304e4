# A caller with every method could not download a sheet

**Found by** an independent test of the clients, by a model.

**How it showed.** It was told that it may not read the status.

**Cause.** The path fell to the default need, and `rulebook sheets` downloaded the whole module, which only an operator may.

**Fix.** Sheets have a need of their own, and for a caller the command asks for each sheet.

**Test.** `permissions-hold.txtar`.

**Cost.** None.
