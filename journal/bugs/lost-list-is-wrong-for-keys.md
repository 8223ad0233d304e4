# `lost` listed a resend of a kept command, and left out a key that had run twice

**How it showed.** An independent tester of the operator's tools resent a voucher, and used another key again after its receipt had ended, before a snapshot and a mistaken `vouch`. `lost` listed the voucher, which the new history held, and only one of the two answered commands. `dropped-*.json` listed every copy alike.

**Cause.** What precedes the snapshot cannot be replayed, so `lost` took the first lost copy of an id for the one that ran, and all later ones for resends.

**Fix.** `replica.Copies` goes by the snapshot's receipts, the deadlines and lifetimes, and the kept log before the parting. A copy is left out only if it cannot have run, or if a listed copy stands for it, because at most one of the two can have run.
Where that leaves a doubt, it is listed with `perhaps_resend`, and with `earlier_copy` if the log shows one. The log alone cannot settle it: the earlier copy may have been refused.
`dropped-*.json` uses the same code, without receipts.

**Test.** `TestResendsAreToldFromLostCommandsBeforeASnapshot` and `TestADroppedEndListsNoResendAsACommandOfItsOwn`, which fail without the fix.

Another tester showed that the calls of a file were then listed twice, or out of order (`lost-lists-a-files-calls-twice-and-scrambled`), since a first copy that was out of turn stood for the one that ran.
The list now leaves out numbers that the snapshot shows not to have run, prefers a copy that follows the previous number's, and gives each `sequence`. Three more cases of the test show that.
While fixing it we saw that `dropped-*.json` left out a call whose method a later version had made read-only. It no longer does (`TestADroppedCallIsListedIfItsMethodEverWrote`).

**Cost.** `lost` reads the kept log twice more, and holds an entry for each lost command. Once a log has been trimmed, every command before the snapshot whose receipt has ended is marked, since its first copy may be out of sight. So is every command with an id in `dropped-*.json`.

**Attack.** The second tester worked on real processes. In four random runs with keys, none of 398 lost writes was missing, and no resend was unmarked. That tester's scripts for files pass with the last fix.
But in one run, a file that had stopped at a quota and was run again had 4,096 calls listed at the indexes of their refused copies. `dropped-*.json` and a trimmed log were not tried. A third tester found the list exact for a file of 60,000 calls, with one pause. By reading, a file's calls in `dropped-*.json` may still be out of order.
