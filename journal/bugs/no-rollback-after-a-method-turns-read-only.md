# A version that made a method read-only was not rolled back

**How it showed.** An independent tester of the operator's tools upgraded to failing rules that kept the layout, and made one method read-only. The rehearsal passed, and the failed probation brought nothing back.

**Cause.** Clients resend a read without an id. The log cannot tell two copies of such a call from two calls, so under the previous rules it would write twice.

**Fix.** No rollback can be safe here. At first the rehearsal only warned, which `--yes` passes over, so the version still had a probation that could do nothing.
Now that upgrade is refused as `cannot_roll_back` unless it asks for no probation. From level 4 the state machine refuses it, whoever asks. `client.Rehearse` gives the same refusal at any level.

**What is left.** At level 3, an upgrade with no rehearsal is not refused, since that would change a logged result. One that was scheduled at level 3 still comes.

**Test.** `TestRulesThatMakeAMethodReadOnlyGetNoProbation`, and the script `read-only`.
