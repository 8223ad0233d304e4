# `unsafe_fallback` passed a new build of the unsafe rules, and trusted a stale layout

**Found by** an independent test of the fixes, by a model.

**How it showed.** After v6, an upgrade to a build of release 1.3.0's v5 that the cluster had never run went ahead with a warning, and renewals stopped. And a `fallback.json` whose `layout` was not its module's refused nothing.

**Cause.** The client cannot run a module, so it knew the timers and the layout only of those that had been a version.

**Fix.** A replica gives the description of a staged module once it has compiled it. The client now refuses any rules that would stop a running timer, if some version of their layout needs it, and it goes by each module's real layout.

**Test.** `TestNoRulesStopATimerThatIsNeededWhateverLayoutItsFileNames` and `safe-fallback.txtar`.

**Cost.** One more request in an upgrade, and a new field in `Staged`. To give up such a timer for good takes `--force`, once.
A replica of release 1.3.0 gives no description, nor does one that is still compiling when the upgrade's grace ends. The check is then as it was.
