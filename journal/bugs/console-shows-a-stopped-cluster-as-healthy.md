# The console showed a stopped cluster as healthy

Found by an independent test of the console, by a model.

**How it showed.** The page said that all replicas served for 11 s after its replica froze, and once for 30 s. Its tab's title stayed healthy for good. It also showed a job as a migration, "agrees" before any comparison and "Records 0" while loading, said that any voter may restart just after one froze, and cut off the rules' name on a phone.

**Cause.** Each refresh waited up to 10 s for each of three lists that take a majority, before it showed anything. Only a refresh that succeeded set the title, and a tab in the background made none.

**Fix.** The survey, which needs no majority, is shown within half a second, and the lists when they come. After 3 s with no survey the page and its title say so. A tab in the background asks every 10 s. No margin is shown that counts on a voter which did not answer.

**Tests.** `console-stopped.txtar` and `console-timers.txtar`, in a browser. Every screenshot also checks that no figure is cut off. The margin's moment and "Records 0" have no test of their own.

**Cost.** A survey every 10 s for each tab in the background.
