# A dead voter's short disk refused new records for five minutes

**Who found it.** An independent test (a model) on real programs. `TestStormsOnShortDisks` also got stuck on it, at seed 34 of its first 300.

**Cause.** [The earlier fix](dead-voters-disk-refuses-new-records.md) gave callers half of the absent voter's room after 20 s, and no more for five minutes, in case it was rebooting. A busy ledger takes that half in a second.

**Fix.** The ceiling holds for 30 s, and then the voter no longer counts. The stage in between is gone. A connected majority must serve, and that outranks saving a voter whose disk was too small already.

**Cost.** A voter with a short disk that takes over 30 s to reboot may find that the state has outgrown it.

**Tests.** `TestAShortVoterThatHasDiedHoldsTheCeilingForHalfAMinute`. `TestACeilingOutlastsARestartOfAllButTheShortVoter` required the ceiling after 40 s. It now requires it after 25, and its end after 35. The storms pass on 300 seeds.
