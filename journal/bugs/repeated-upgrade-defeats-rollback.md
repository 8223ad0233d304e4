# Running an upgrade twice made its rollback return to the same rules

**How it showed.** After `rulebook upgrade X` was run twice, a failed probation "returned" to X, with no probation. After a change of layout it did not pause the sweep either.

**Who found it.** An independent review of release 1.1.0.

**Cause.** `Fallback` looked for the first version with the active rules only through rollbacks, and never compared modules.

**Fix.** From level 3 it also passes over a predecessor with the same module. The probation, `rulebook rollback`, the status and the compiler all ask `Fallback`, so they agree.
Below level 3 the result must stay, so the client port refuses to activate a module in place of a version that has it already, unless that is version 1 or the upgrade is a repair.

**Test.** The scripts `repeated-upgrade` and `repeated-rewrite` failed before the fix. `TestARollbackPassesOverARepeatedUpgrade` holds levels 2 and 3, and the script `repeated-upgrade-at-level-2` holds the refusal.

**Cost.** A result changes at level 3. Below it, an operator can no longer repeat an upgrade to get a new probation.

**Attack.** An independent reviewer ran histories with a repeated upgrade and a failing probation, raised at different points, and found no fork, and no difference from release 1.1.0 at levels 1 and 2. By reading only: below level 3, a repair with the active module was still such a repeat. That [is now fixed](repeated-repair-defeats-rollback.md).
