# An upgrade that was run again succeeded while its migration ran, or was stuck

**How it showed.** An independent tester repeated an upgrade of the layout whose migration had stuck records. The command exited with 0, although it promises to return only when every record is converted.

**Cause.** The repeat makes a new version, and the client watched only a migration that this very version had begun. That is right for a change of prices during a rewrite.

**Fix.** It also watches a migration that the same module has begun.

**Test.** `repeated-rewrite.txtar`, which used to accept either exit status, and now fails without the fix. It is the tester's case.

**Cost.** One more request in each upgrade.

**Attack.** An independent tester repeated upgrades on three real replicas: during a paused sweep, across kills, with stuck records, and after a rollback, a repair and a schedule that had come.
At level 3 each repeat waited, or named the stuck records or its failed probation. A repeat with `--repair` of a paused sweep returned and said so, as documented. At level 2 a plain repeat is refused, and changes nothing.
Two edges remain. Once another module has repaired the migration, an upgrade back to the first counts as a change of prices: it warns of stuck records, and exits with 0.
And an upgrade from later prices back to the module that began the migration now waits for it, even while the sweep is paused.
