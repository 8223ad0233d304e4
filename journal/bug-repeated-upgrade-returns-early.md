# An upgrade that was run again succeeded while its migration ran, or was stuck

**How it showed.** An independent tester repeated an upgrade of the layout whose migration had stuck records. The command exited with 0, although it promises to return only when every record is converted.

**Cause.** The repeat makes a new version, and the client watched only a migration that this very version had begun. That is right for a change of prices during a rewrite.

**Fix.** It also watches a migration that the same module has begun.

**Test.** `repeated-rewrite.txtar`, which used to accept either exit status, and now fails without the fix. It is the tester's case.

**Cost.** One more request in each upgrade.
