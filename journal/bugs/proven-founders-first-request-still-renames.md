# A proven founder's first request for votes changed the history's name, if it came late

**How it showed.** The founder's disk stalled as it saved its era. The missing voters returned, and served under the old name.
When the sync ended, the cluster stopped for almost five seconds, and began a new history. Nothing was lost.

**Who found it.** An independent tester of the latest fixes, with real processes.

**Cause.** [The earlier fix](proven-founder-renames-the-history.md) noted why the era was drawn only after the first requests had been stamped, so those still said that the founder was proven. Its story drops them.

**Fix.** The founder notes it before it campaigns.

**Test.** `proven-founder-saves-its-era-late.txt` failed without the fix, and the finder's script passes with it.

**Cost.** None.

**Attack.** An independent tester read the fix and reran the finder's script, which passed.
