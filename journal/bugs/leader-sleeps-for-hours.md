# After one slow batch, the leader ordered nothing for minutes or days

**How it showed.** Every voter spent some seconds on one turn of its state machine. The leader then ordered one batch and stopped, while all said that they served. In the simulator its next batch was due in 219 hours.

**Who found it.** An independent review of release 1.1.0.

**Cause.** Measured speeds fall towards zero during a long turn. The leader worked out the time of its next batch once, from the top speed of that moment, and kept it for the term.

**Fix.** The queue keeps the time and size of its last batch, and works out the wait from the present plan, with a bound of two seconds. Nothing else stores a time that comes from the plan.
As a backstop for causes that we do not know, a leader that is idle, has commands waiting and orders none for ten seconds raises an alarm and hands over.

**Test.** `one-long-turn.txt`, and `TestALeaderThatOrdersNothingSaysSoAndHandsOver` for the backstop. Both fail without the fix.

**Cost.** None in speed. A voter that is catching up gets at most two seconds between batches.

**Attack.** An independent reviewer read the queue and the backstop, and ran their tests, and found no way round either. By the code, the backstop also fires if the followers that pace an idle leader spend over ten seconds on one turn. That costs a hand-over, and was not run.
