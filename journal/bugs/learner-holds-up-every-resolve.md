# A learner could make every `resolve` lapse

**How it showed.** One independent tester read it, and another showed it on three real voters. The learner ran an altered program that never heeded the order, or claimed to have released more each time.
Three orders of three lapsed in either case, even with `--accept-loss`, and the cluster stayed stopped until the learner was killed. With a sound learner the first order served.
A learner or a voter whose syncs hung held up nothing. One whose syncs failed cost one order.

**Cause.** An order waited for every member in reach, and believed each about how far it had released. It asks learners only because one may have answered.

**Fix.** `--accept-loss` already accepts that a learner's answer is contradicted. With it, learners are still asked to heed the order, but are neither awaited nor believed.

**Tests.** `resolve-passes-a-heedless-learner.txt` and `TestALearnersKeyCannotHoldUpAResolveThatAcceptsLoss` fail without the fix.
On real processes the first order then served, against either program.

**Cost.** With that flag, an answer that a learner gives before it hears of the order no longer makes the order lapse. Without the flag a learner can still hold it up, since its word may be true.
That is no bug. A learner counts attestations for itself, so one that has not heeded the order may yet answer, as in `resolve-asks-the-learner.txt`, and `resolve` must never contradict an answer unasked.
The manual advised stopping such a learner or using the flag. A stopped learner is a missing one, which needs the flag too, so it now advises only the flag.

**Attack.** An independent tester resolved three real voters with that flag, beside a learner that had a losing voter's results and ran, was paused, or had just restarted.
Each case ran once. The first order served, and the learner gave only the chosen balance. A learner that had answered, and one that was being promoted, were not tried.
