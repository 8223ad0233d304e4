# `vouch` needed no `--force` for disks that lacked a move in the operator's own file

**Found by** an independent test of stops, by a model.

**How it showed.** The override lost the move. The newcomer then halted, and advised a `rejoin` that is refused.

**Cause.** `vouch` never compared the disks' voters with `cluster.json`.

**Fix.** That is now one more sign of a loss. The halted replica's advice covers a voter that is no longer listed. Such a one still cannot rejoin, since the new history may give its number to another.

**Test.** `lost-admission-hides-commands.txtar`.

**Cost.** None.
