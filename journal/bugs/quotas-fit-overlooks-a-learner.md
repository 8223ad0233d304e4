# `quotas --fit` overlooked a smaller learner

**Found by** a review of the operator's tools, by a model, and then shown by a test.

**How it showed.** It chose quotas for the voters' memory. The replica's own check, which does ask learners, would refuse those.

**Cause.** The command asked the voters and the observers, and a learner is neither.

**Fix.** It asks the learners too.

**Test.** `TestQuotasFitASmallerLearner`.
