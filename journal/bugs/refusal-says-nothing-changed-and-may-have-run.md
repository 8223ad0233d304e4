# A refused removal said both that nothing was changed and that it may have run

**Found by** an independent test of changes of voters, by a model, once.

**Cause.** The client repeats an operator's request that gets no answer. If the repeat is refused, the outcome is rightly unknown, but the replica's message speaks only for the repeat. We repeated this with a stand-in for the replica, and not on real ones.

**Fix.** The message begins by saying that one try got no answer, and a later one was refused.

**Test.** `TestARefusalAfterAnUnansweredTrySpeaksOnlyForItself` fails without the fix.

**Cost.** None.
