# A backup could not undo a scheduled rewrite

**Found by** an independent test of restores, by a model.

**How it showed.** The backup was taken between the scheduling and its time. The restored cluster ran the wrong rewrite again before its first command, so `cancel` came too late.

**Cause.** Only `--before-version` cancelled a schedule, and that is for archives.

**Fix.** `restore` and `dev --restore` take `--cancel-schedule`, and the warning names it. It is not the default, since after a disaster [the schedule must hold](restore-drops-scheduled-upgrade.md), and a restore can be repeated.

**Test.** `restore-before-a-revocation.txtar`.

**Cost.** A flag.
