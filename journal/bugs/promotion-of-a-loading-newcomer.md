# The leader gave a vote to a newcomer that had the log but no state, and the cluster stopped answering

**How it showed.** In the simulator, one of three voters was dead, and its replacement restarted just as it was to be promoted. Its state took 30 s to load, but it became a voter at once. Answers then needed three attestations, and only two voters had a state.

**Who found it.** An independent review of release 1.1.0.

**Cause.** `mayChangeTo` took a proven member for one that had caught up. Being proven speaks only of the log.

**Fix.** The leader counts only the members that report that they serve, both for a newcomer and for the new majority. So a removal cannot rest on halted voters either. This only holds a change back, which the model allows.

**Test.** `promotion-of-a-loading-newcomer.txt` failed without the fix. The planted bug is `promote-without-a-state`.

**Cost.** A change of voters waits while too few of the new voters serve.

**Attack.** An independent reviewer read the new condition for a change that it would hold back for good, and found none. New seeds of the changes of voters and the mixed storms showed none.
