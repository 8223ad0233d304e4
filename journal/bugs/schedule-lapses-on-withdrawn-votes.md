# A schedule lapsed while restarted voters compiled its module again

**What went wrong.** A voter that restarts withdraws its `ready` for a staged module until it has compiled that again. A schedule can reach the log just ahead of those withdrawals, and is then accepted on the old votes.
If it fell due before a majority had voted again, it lapsed as `not_ready`, and the old rules stayed, with an alarm. A model found this by reading the code. It was not seen on real processes, where the window is one round of the log.

**Why.** A withdrawal is stored as a vote of `incapable`. An activation knew it from a real one, and a schedule did not. That seldom mattered while only a host that had been incapable withdrew its word.

**The fix.** From level 6, a withdrawn vote is one that is still to come. So the schedule waits, and holds calls meanwhile, as it does for a voter that has never voted. Level 5 keeps the lapse, since release 1.4.0 computes it too.

**Test.** `TestAScheduleWaitsForWithdrawnVotes`.
