# `call --batch` lost the answers that were on their way when a replica failed

**How it showed.** An independent tester killed a replica during a file of calls. Every call ran once, but `--answers` lacked those that were under way, and a repeat did not bring them.

**Cause.** A call of a sequence [has no receipt](../batches.md), so its answer was given only once.

**Fix.** Every replica runs every call, so each now remembers a sequence's last 8,192 answers ([recall.go](../../internal/machine/recall.go)). That memory is in no digest or snapshot, so the fix needs no format level, and takes no quota.

- The log still refuses a copy, on every replica alike. Only the replica that took it gives its sender the first answer in place of the refusal.
- That answer leaves when the copy's batch is released. The running hash then covers the first call too, and a rewind forgets what it undoes.
- It goes only to the same name, with the same id, number, method and arguments, and after the same checks as any call. A hash guards it against spoilt memory.
- After a setback, the command sends the unanswered calls again. If its replica lacks an answer, it asks each voter whose address it has. A majority ran the call, so one of them outlives a minority's failure.
- A repeat does the same for the answers that are later than the last line of an existing `--answers` file.

We weighed a short receipt for each call, which would let a file fill the quota that everyone's writes need. The feed has no reads, and a loader need not have that permission.

**Cost.** Up to 64 MiB on each replica, or 16 MiB on one core, and one allocation for each call of a sequence. A repeat with `--answers` orders up to 8,192 copies that do nothing, and as many for each voter if the answers are forgotten.

**What is left.** The answers are gone if every voter has since loaded a later snapshot, or has dropped them for room. One file keeps at most half of that memory, and the idlest file gives way first, so a caller that begins thousands of sequences can push out another's answers.
Answers in the state would outlast a snapshot, but each file would then hold megabytes of quota for thirty days. That was not built. It is a stated limit, and `TestASequencesCallRunsOnceThoughASnapshotForgetsItsAnswer` shows that the call still runs once.

**Test.** `TestAFileGetsEveryAnswerThoughItsConnectionBreaks` failed before the fix, and so did the script `batch-answers`, at its repeat. `TestOnlyACopyFromItsSenderGetsASequencesAnswer`, `TestAnAnswerThatWasUndoneIsNotRecalled` and `TestRecalledAnswersStayWithinTheirRoom` hold the rest.
On three real replicas, a file of 2,000,000 calls went through six kills and three freezes of replicas and two kills of the command, and got every answer once and in order. A like run without the fix lost 1,427.

**Attack.** An independent tester ran files of 20,000 to 600,000 calls on three real replicas, and checked each answer's balance against its line.
Every answer came once and in order after SIGKILL, SIGINT and SIGTERM of the command, after it was killed together with a replica, after all replicas were killed, across three upgrades between its runs, and through rolls from 1.1.0 and back. Another name with the same file got only its own answers.
The `call --batch` of 1.1.0 got no wrong answer from new replicas. Of two runs of one file at once, the one that fell far behind lost answers, and said so. Large replies and observers were not tried.

One bug was found. A full disk left part of a line in `--answers`. The repeat could not read that line, so it asked for no answers, and appended to the fragment: 4,101 were missing, unreported. A last line of over 1 MiB also kept it from asking.
A repeat now cuts off the fragment, and reads a last line of any length. The script `batch-torn` failed without that, and the first case now lacks none.
The documents also left out that a run with `--addr` asks only those replicas.

A second tester cut a real file of answers at 373 places, and filled a real disk five times during one file. Each repeat left every answer once and in order.
A file that ended in zeros, as some file systems leave it after a loss of power, still got no answers back, and no word of that. The zeros were written by hand. They are now cut off too, and `batch-torn` failed without that.

**Attack** on that. A third tester cut a real file at 13 places, and added 1, 4,096 or 3,000,000 zeros. All 39 repeats left the whole file, byte for byte.
Zeros in the middle of a file, before a sound line, were not noticed, since a repeat read only the last line and counted the rest.

**Every line is now read.** A repeat warns of a damaged line, adds whichever missing answers the replicas remember, and counts the others as lacking. So a filled gap is out of order, at the end of the file.
The damaged line stays: taking it out means rewriting a file that may be the only copy. `batch-holes` failed without that.
