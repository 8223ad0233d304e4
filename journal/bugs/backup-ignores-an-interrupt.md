# The first Ctrl-C did not stop a backup that was being verified

**How it showed.** A newcomer met it.

**Cause.** The file was loaded without a look at the context. So was a backup that was being restored.

**Fix.** Both read through a reader that ends with the context. The unverified file is removed.

**Test.** `TestAnInterruptEndsTheLoadOfABackup` failed without the fix.

**Cost.** None that we know of.

**Attack.** An independent tester interrupted real backups, restores and exports of a small state, 16 times in all, and nothing was left behind. One backup still finished, 0.56 s after the signal. `salvage` was not tried.
