# A founder that missed a removal renames the history

**This bug was [fixed later](late-founder-renames-the-history.md).** Nothing is lost, and it is milder than [the stop whose fix caused it](given-up-era-stops-the-cluster-after-a-power-cut.md).

**How it showed.** An independent tester of that fix removed a voter while the founder of a vain override was cut off. The founder's return stopped the cluster for up to 5 s, and changed the history's name.

**Cause.** A founder gives up its era only once it hears every voter on its own list, which still has the removed one.

**What we tried.** Leaving out a member that the majority says is removed, as [a learner does](learner-waits-for-a-removed-voter.md). Two tellings of the story then passed.
In the third, the lead changed hands while the founder waited, and the voters took its era all the same. That is left to solve.

**Test.** We keep this, since an operator ordered the override. `founder-after-a-removal-only-renames.txt` shows that nothing is lost.
