# When its file changed, `call --batch` said that repeating the command was safe

**How it showed.** A line was added during a run. The run stopped, and said "none will run twice". Repeating it ran 98,304 top-ups again.

**Who found it.** An independent review of release 1.1.0.

**Cause.** Every error got the same advice.

**Fix.** A run that stops opens the file again, and gives that advice only if it is still the same batch. Going by the error would have missed a file that is replaced, or changed in a part that was already sent, when something else stops the run.
Otherwise it says not to repeat the command, how many calls have run, and how many more may have.

**Test.** `batch-changed-advice.txtar`. In place of pausing the run in time, it holds it with a pipe for its answers. It also replaces a file. The reproduction was seen to fail without the fix.

**Cost.** A run that fails or is interrupted reads its file once more before it exits.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.
