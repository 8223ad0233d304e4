# Removing an excused voter ended its excusal, so a power cut at that moment waited for it for ever

**How it showed.** In the simulator, the power failed after the leader had appended the removal of a dead, excused voter, and before that was committed. All six returned, and waited for the dead one.

**Who found it.** An independent review of release 1.1.0.

**Cause.** A voter was done without only if every roll in force excused it. The removal gives it no vote, and so does not list it, which read as a readmission. The code was stricter than rule 13 in the model, where a removal is no entry about excusal.

**Fix.** A roll in which a voter has no vote says nothing of its excusal. The model needed no change, and already searches an excusal together with a change of voters.

**Test.** `power-cut-while-removing-the-excused.txt` failed without the fix. The planted bug is `readmitted-by-removal`. Two older planted bugs quote the changed line, and were brought up to date.

**Cost.** None.

**Attack.** An independent reviewer read the new count against rules 12 to 15, for a voter that is promoted, removed, added again or pardoned among the rolls in force, and found no voter done without before its excusal is committed. New seeds of the mixed storms found none either.
