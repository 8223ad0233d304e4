# The status advised `resolve` for a moment before it could be used

**How it showed.** An independent tester paused replicas at random under a script that ran `resolve` as soon as the status advised it. It was sometimes refused: "has met no fork that it could settle". Nothing was changed.

**Cause.** When nothing has been released for two seconds, a replica replays once, in case the fault was its own. Its count of stalled ticks stayed over the limit for one more tick.
So it said that the cluster had stopped, and then took that back for two seconds.

**Fix.** The count begins again with the replay. **Cost:** that alarm first shows two seconds later. The alarm for the fork itself comes as before.

**Test.** `resolve-when-first-advised.txt` fails without the fix.

**Attack.** An independent tester read the change, and saw the story fail without it. In 44 forks of three to seven real voters, the status came to advise `resolve`, so the new count did not put that off for good. Those runs repeated a refused `resolve`, so they do not show that none is refused.
