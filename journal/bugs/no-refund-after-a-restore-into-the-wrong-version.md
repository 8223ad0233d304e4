# No refund could be written after a restore into the wrong version

**How it showed.** An independent test (a model) found it. The manual's replay up to the last kept index was refused, since the version was still active there.

**Cause.** The refusal did not ask who had chosen that end.

**Fix.** `--until-index` allows it. The refund names its span, so the new archive's replay takes the next turn, and does not take it off. The old archive's file must be paid first: see [what a key is owed](../what-a-key-is-owed.md).

**Test.** `refund-after-restore.txtar`.
