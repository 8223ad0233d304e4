# `/readyz` could say "serving" just after a stall, when the replica did not

**How it showed.** It was admitted in [after-an-absence.md](../after-an-absence.md), and never traced on real processes.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** A replica decides whether it serves at each tick, and counts silence in ticks. None pass while it stands still.

**Fix.** A voter is ready only if it has heard a majority within the last 2 s by the clock. The lease on records is renewed by the same rule, so a long freeze does not give a revoked caller a new one. A shorter stall, and an observer's, are as before.

**Test.** `TestAVoterIsNotReadyJustAfterAStall`, which failed without the fix. It stands in for the stall, and does not make one.

**Cost.** None known.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.
