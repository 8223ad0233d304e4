# After rival overrides, a wiped voter took the rival's term

**Found by** a review of [an earlier fix](abandoned-history-after-a-power-cut.md), by a model.

**How it showed.** The status told the operator to wipe three voters of an abandoned history. Wiped one at a time, they left the cluster stopped.

**Cause.** An empty disk campaigned, and took the term of any refusal. The abandoned era was the higher, so it passed from each voter to the one wiped before it, and the majority shunned them all.

**Fix.** A blank voter takes no era from the answer to a pre-vote. It learns one from a leader, or from a candidate that a quorum has let stand. That only withholds a message.

**Test.** `abandoned-history-is-wiped-in-turn.txt`.

**Cost.** None.

At first a blank voter took no era even from a majority. Beside six voters that had lost an override's history, it then said that it was catching up, and not that it needed an operator (`TestTwinHistoriesNeverShareAName`, seed 258). It now takes one that most voters have.
