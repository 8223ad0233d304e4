# `lost` listed a job or an upgrade only by its kind

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An override lost a job that had credited every account. The list said `job`, with no name, id or readable arguments, so nobody could repeat it. A lost schedule was only `activate`.

**Cause.** The list had the fields of calls and revocations. Later kinds of command were never added.

**Fix.** Every decision has its terms as `args`, and a job's arguments are decoded by the rules that it ran under.

**Test.** `TestALostDecisionSaysHowToRepeatIt`.

**Cost.** None.
