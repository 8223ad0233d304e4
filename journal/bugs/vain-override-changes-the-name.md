# An override that had come to nothing changed the history's name when its founder returned

**How it showed.** In the simulator, a vouched voter draws an era, and is cut off before anyone hears of it. The missing voters return, and serve under the old name.
When the founder returned, its term deposed the leader, and the voters began a new history, with no operator at work. Nothing was lost.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** A serving majority ignored a higher era only from a voter of another history (rule 4 of [history.go](../../internal/replica/consensus/history.go)). This founder had never left theirs.

**Fix.** While they have a leader, they also ignore a higher era from a vouched boot. That boot then [starts over](founder-returns-late.md). The rule only withholds messages, which the model allows, and the model has starting over as an old disk.
Our first version did not ask for a leader. Four proven voters, one of them excused, then ignored the very vouch that they needed.

It is still open if the founder has restarted ([a proven one](proven-founder-renames-the-history.md) was mended later). It then looks like a replica whose `resolve` was cut short. That may have changed results, so its era must spread.
Telling the two apart needs a mark in the era, at a new format level, and would take one of its random bits.

**Test.** `founder-is-cut-off.txt` failed without the fix, and `vouch-beside-an-excused-voter.txt` with its first version. The planted bugs are `vain-era-spreads` and `vouch-ignored-by-no-quorum`. A founder that has restarted still changes the name, and loses nothing (`restarted-founder-only-renames.txt`).

**Cost.** Such a founder takes a second longer to rejoin, and counts as an old disk until it is proven.

**Attack.** An independent tester cut off a real founder before its era had spread, and found that [one which had stayed up](proven-founder-renames-the-history.md) still renamed the history. So did one that had rebooted, in one run beside voters of 1.1.0.
