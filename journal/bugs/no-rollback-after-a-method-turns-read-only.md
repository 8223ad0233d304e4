# A version that makes a method read-only is not rolled back

**This bug is open.** Calls go on failing, with an alarm, until corrected rules come. Nothing is lost.

**How it showed.** An independent tester of the operator's tools upgraded to failing rules that kept the layout, and made one method read-only. The rehearsal passed, and the failed probation brought nothing back.

**Cause.** Clients resend a read without an id. The log cannot tell two copies of such a call from two calls, so under the previous rules it would write twice.

**What we did.** No rollback can be safe here, so the rehearsal now warns of it. `TestARehearsalWarnsOfAnUpgradeThatGivesUpItsRollback` fails without that.

**Test.** `TestRulesThatMadeAMethodReadOnlyAreRolledBack`, which is expected to fail.

**Attack.** An independent tester saw the warning on real processes with none, one or two voters of release 1.1.0, and none for harmless rules. That release's command line does not warn.
