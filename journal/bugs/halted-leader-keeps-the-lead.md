# A halted leader that reached one voter more than the others kept the lead, and stopped the cluster

**How it showed.** One voter could reach only the leader, which then halted. Five sound voters answered a few thousand more commands, and then none.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The governor compared reach before it asked whether the leader serves. And a voter with no state dropped attestations, so a leader without one saw its window fill and never open.

**Fix.** A leader that does not serve hands over to any fit voter that reaches a majority. It also notes attestations with or without a state, so it goes on ordering if it cannot hand over.

**Test.** `halted-leader-with-the-best-reach.txt` and `halted-leader-that-cannot-hand-over.txt`. Both fail without the fix.

**Cost.** The voter that reached only the old leader is unserved until its links are mended.

**Attack.** An independent reviewer read the governor's cases, and what a leader without a state does with attestations, and ran both stories. Nothing was found.
