# A repeated change of voters waited for ever if its client talked to the learner itself

**How it showed.** The learner served, and the command went on waiting for it to catch up.

**Who found it.** An independent review of release 1.1.0.

**Cause.** It looked for the learner among the `learners` of the replica that its client used, and a replica does not list itself there.

**Fix.** That replica's own state counts too. The server's check of the majority already allowed for this.

**Test.** `add-through-the-learner.txtar`, which fails without the fix.

**Cost.** None.

**Attack.** An independent reviewer read the wait and the check of the majority as the learner itself makes them, and found nothing. The tests were run again on busy cores, and no new case was run.
