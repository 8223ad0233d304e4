# A restore to before a version activated that version

**How it showed.** An independent tester of the operator's tools scheduled a change of layout, which then waited for an earlier migration. `restore --before-version` said that it had cancelled the schedule, and the new cluster ran that version.

**Cause.** The restore applied an ordinary `Cancel`, and ignored its receipt. A schedule that is due is judged before any command, and this one was due from the last step of the sweep.

**Fix.** The restore [drops the schedule without a command](restored-index-is-off-by-one.md). A `Cancel` in the log behaves as before.

**Test.** `TestARestoreCancelsAScheduleThatIsDue`, which fails without the fix.

**Cost.** None.

**Attack.** Two other independent testers reran the finder's script on real processes, one after each form of the fix, and it passed. One also read the first form. No new case was run.
