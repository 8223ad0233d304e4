# One caller rolled back a sound version, with calls that every version fails

**Found by** the model that fixed [rules that spoil records](rules-that-spoil-records-pass-their-probation.md), as that fix's cost.

**How it showed.** A caller chose a plan that has no price in any version, and charged it 101 times. The new prices were rolled back. An independent test, by a model, found the reverse too: rules that spoilt every row passed, if a blank row also failed.

**Cause.** A failure was excused only if it also came on blank rows. And the earlier rules' writes were not held to the limits, so a key that was too large for any version counted too.

**Fix.** The proven rules follow the probation's writes [in a shadow](../a-shadow-for-probation.md), and the call is tried there. Their answers are judged by the same code as any call's.

**Test.** `TestAProbationExcusesBadInputButNoSpoiltRecord`.

**Cost.** From level 5, a probation's writes run twice, and the state holds up to 32 MiB more.
