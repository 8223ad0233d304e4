# A voter whose process had ended was never excused, if the leader had started since

**How it showed.** In the simulator, two processes ended, and one started again and took the lead. It had not seen the other end, so it never excused it, and a power cut then waited. The five others had seen it.

**Cause.** Since [excusal needs evidence](bug-price-of-an-excusal.md), each process had only what it had seen itself.

**Fix.** From format level 3, a voter's reports list the boots that it knows to have ended. Another takes that word only for a voter that it has never heard, and only if its latest roll names that boot.
Below level 3 the bug is open.

**Test.** `evidence-outlives-a-restart.txt` failed without the fix. The planted bug is `evidence-kept-to-oneself`. `evidence-is-lost-at-level-2.txt` is expected to fail.

**Cost.** One more field in a report, while a voter is down. One voter's false evidence can now reach a leader that has never heard the accused.

**Attack.** An independent reviewer read the fix, and that the transport repeats its evidence as the simulator now does, and saw the planted bugs caught. Nothing was found.
