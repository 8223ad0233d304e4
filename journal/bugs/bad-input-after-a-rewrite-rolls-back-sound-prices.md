# One caller's bad input rolled back the version that followed a rewrite

**Symptom.** Version 2 changed the layout, and version 3 changed a price before that probation had ended. One caller sent 101 calls that fail under every version, and the old price came back. A model's stress test found it.

**Cause.** No proven rules could run, so level 5 cast no shadow, and counted every failure.

**Fix.** Level 6 [judges by who fails](../judging-a-probation-by-who-fails.md). Every failure still counts there, but one untrusted caller's only raise the alarm.

**Test.** The cases "after a rewrite" of `TestAProbationJudgesByWhoFails`.
