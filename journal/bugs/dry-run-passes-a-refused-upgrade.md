# `upgrade --dry-run` passed upgrades that were then refused

**How it showed.** It exited with 0 for `--at` while another upgrade was scheduled, and for a change of layout behind a paused migration.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The rehearsal tried the activation as an immediate one, and took a paused migration for one that would end.

**Fix.** The client says whether the activation would be scheduled, and the replica tries it that way. Only a migration that is sweeping is waited for. So a scheduled change of layout may now also be rehearsed behind a stuck one.
The front door's refusal to repeat the active rules below level 3 was missing too, and a rehearsal now meets it.

**Test.** `dry-run-paused.txtar` and `dry-run-refusals.txtar`, which now also check the reasons, and that a scheduled upgrade may wait. `repeated-upgrade-at-level-2.txtar` has a dry run. The reproduction was seen to fail without the fix.

**Cost.** One new field in `Direction`. A replica of an earlier release ignores it, and judges as before.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.

**Attack.** A second reviewer ran dry runs with a time that has passed, with nothing to repair (also with `--at`), and with a layout skipped. Each was refused.
