# To trust a caller could roll back sound rules

**Who found it.** An independent test of level 6's probation, by a model, before its release.

**How it showed.** Two gateways failed a tenth of their calls under any version. The operator trusted both in mid-probation, and the next failure rolled the version back.
The usual failures of a sixteenth name did the same once it was trusted. Besides, a copy that `dev --restore` made did not trust `dev`, and the test kit could trust no other name.

**Cause.** Trust moved a caller's earlier calls to the trusted party, and left its failures in the probation with no measure. For a caller that shared a party, it moved nothing.

**Fix.** Trust copies the earlier calls of the caller's party, shared or not, and only when the name is new to the list. A restored copy trusts `dev`, and the kit has `Book.Trust`.

**Test.** `TestAProbationJudgesByWhoFails`, `trust.txtar` and `TestANamedCallerDecidesAProbationOnlyIfItIsTrusted`.

**Cost.** In the first verdict after a change of trust, the number of earlier calls counts that party's twice.
