# `salvage` dropped answered writes that its archive held

**How it showed.** An independent tester kept one site away for a while, and then lost the other two. `salvage --archive` succeeded with a balance of 2. The archive that it was given held the answered balance, 1,002.

**Cause.** It replayed the archive only as far as the survivor's snapshot, and never asked where the archive ends.

**Fix.** It replays the archive to its end, as `restore` would. If that lies after the snapshot, the survivor's log must lead to the same index, running hash and digest. Otherwise nothing is salvaged, and it says to restore the archive. Indexes alone would not do, since a longer log may have an end that a later leader replaced.
The archive no longer needs a snapshot as old as the survivor's. Without `--archive`, it names each archive that any survivor knows of, and says that it may hold more.

**Test.** `TestSalvageRefusesToDropWhatTheArchiveHolds`, which fails without the fix. One of its archives begins after the survivor's log ends.

**Cost.** An operator whose survivor is behind runs `restore` on the archive instead. A flaw after the archive's newest snapshot counts as its end, with a warning, since no restore can pass it either, unless [the survivor leads past it](salvage-stops-at-a-flaw-that-it-could-pass.md). A flaw before that snapshot is not looked for.

**Attack.** An independent tester tried it on real processes, and no salvage held less than a restore of the archive that it was given. Fourteen ran under load, on a voter or an observer, with the archive ahead, level or behind, and its archiver pruning or paused. Others had an unfinal tail that was or was not replaced, four cases of override, and damaged or missing segments. Each restore that a refusal advised succeeded.
The tester found two gaps. With `--archive`, it named no other archive, and so dropped the answers in a second one without a word of it. And the refusal advised the restore even if another survivor held more than the archive: one that had lost its log, or that `--from` had passed over. S3, a migration and a `resolve` were not tried.
[Both finds are fixed](salvage-hides-places-that-hold-more.md): the hidden second archive, and the hidden newer survivor.
