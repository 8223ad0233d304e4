# Rules that spoilt records, or followed an unproven layout, passed their probation with every call panicking

**Found by** an independent test of [the fix for bad input](bad-input-from-one-caller-rolls-back-sound-prices.md), by a model. No release had it.

**How it showed.** New rules stored a plan that has no price. Half of all calls then panicked, and the verdict was `passed`, with no failures. So it was when a new price followed a flawed change of layout.

**Cause.** A failure was excused if the earlier rules failed too. But they ran on rows that the new rules had written, and after a change of layout the only earlier rules that can run may be unproven.

**Fix.** A failure is excused only by proven rules, and only if they also fail with every row blank. Remembering which keys the new version wrote was the other way. It needs new replicated state, and one good call before the bad ones would defeat it.

**Test.** `TestAProbationExcusesBadInputButNoSpoiltRecord`, and a case of `TestAProbationBlamesTheVersionThatBroughtAFlaw`.

**Cost.** An old flaw that only some rows trigger counted again, until [a shadow](../a-shadow-for-probation.md) took the place of the blank rows.
