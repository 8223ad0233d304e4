# A voter whose process had ended was never excused, if the leader had started since

**How it showed.** In the simulator, two processes ended, and one started again and took the lead. It had not seen the other end, so it never excused it, and a power cut then waited. The five others had seen it.

**Who found it.** An independent reviewer of [the fix of excusal](price-of-an-excusal.md).

**Cause.** Since [excusal needs evidence](price-of-an-excusal.md), each process had only what it had seen itself.

**Fix.** A voter's reports list the boots that it knows to have ended. Another takes that word only for a voter that it has never heard, and only if its latest roll names that boot.
At first the field was sent only from format level 3. But a report is JSON, and [may gain fields](../../docs/releasing.md#changing-a-format) at any level.
We gave the code of releases 1.0.0 and 1.1.0 a packet with the field and one without, and each read both as the same. Their leaders excuse any silent voter, so the rolls that result are nothing new to them.

**Test.** `evidence-outlives-a-restart.txt` failed without the fix. The planted bug is `evidence-kept-to-oneself`. `evidence-outlives-a-restart-at-level-2.txt` failed while the field needed level 3.

**Cost.** One more field in a report, while a voter is down. One voter's false evidence can now reach a leader that has never heard the accused.

**Attack.** An independent reviewer read the fix, and that the transport repeats its evidence as the simulator now does, and saw the planted bugs caught. Nothing was found.

**Attack.** An independent tester ran level 2 on real processes beside release 1.1.0, and restarted the leader after a voter had ended. That voter was excused, and the cluster recovered from a power cut.
