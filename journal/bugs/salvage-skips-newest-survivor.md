# `salvage` passed over the survivor with the newest log

**How it showed.** Two sites were lost. At the third, one voter had been down, and an observer, or a voter that was promoted meanwhile, held everything. `salvage` replayed the stale voter, and an answered top-up was gone.

**Who found it.** An independent review of release 1.1.0.

**Cause.** It asked only voters. And the list of the first replica to answer replaced that of the operator's file, even if it was older.

**Fix.** It asks every voter, learner and observer that the file or any status names, until no new name turns up. No replica's list removes a name, so an old disk cannot hide anyone. It also works when only an observer is left.
The other commands keep the file's list if it is the later one, so `status` shows the new voter too.

An observer that is in no file, and whose parent is lost, cannot be found. The warning says so, and `--addr` reaches it.

**Test.** `salvage-asks-observer.txtar` and `salvage-asks-new-voter.txtar`. The second no longer sleeps to make the stale voter answer first: it names that voter with `--addr`, and checks `status` while the new one is paused.
The first lets observers relay calls, which a new cluster no longer does by itself.
The first reproduction now needs a list of relays, and passes with only that change.

**Cost.** Up to three more rounds of statuses, of at most three seconds each.

**Attack.** An independent reviewer read how survivors are found and ranked, with a learner, an observer of a lost history, and a replica whose log cannot be read, and found nothing. Both of its scripts were seen to fail when `salvage` asks only as it used to.
