# Bad input from one caller rolled back sound prices

**Found by** an independent test of the documented limits, by a model.

**How it showed.** Eleven calls that divided by zero under every version brought back the old price, and voided a schedule.

**Cause.** A probation counted every failure against the new version. Only declines got a second opinion.

**Fix.** From level 5 a failed call also runs under the previous rules, and is held against the new ones only if those do not fail it. If the previous version is itself unproven, the latest proven one is asked too, so that a second upgrade cannot hide a flaw. After a change of layout no earlier rules can run, so every failure still counts. That pauses the sweep, and changes no price.

**Test.** `TestAProbationBlamesTheVersionThatBroughtAFlaw`.

**Cost.** During a probation, a failed call runs up to five times. [A later fix](rules-that-spoil-records-pass-their-probation.md) narrowed what is excused.
