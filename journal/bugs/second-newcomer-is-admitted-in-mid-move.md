# A second newcomer was admitted while a move waited for its learner

**Found by** an independent test of stops, by a model.

**How it showed.** `voters add --force` went ahead beside an unfinished `voters move`, so neither plan described the cluster that resulted.

**Cause.** Only promotions and removals counted as changes under way.

**Fix.** An admission is refused while any member is a learner, or on its way in or out. A removal is still allowed beside a learner, since a move makes one. Learners that an earlier release left can each be promoted or removed.

**Test.** `second-newcomer.txtar`.

**Cost.** Two newcomers can no longer copy the state at the same time.
