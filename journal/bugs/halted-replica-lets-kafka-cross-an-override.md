# One halted replica's `gone` hid the others' `other_history`

**How it showed.** An independent tester of [the exporter's fix](kafka-cannot-catch-up-across-an-override.md) let a voter of a lost history return with a short feed. The exporter then crossed the override by way of the archive, and left a lost write in the topic without a word.

**Cause.** The Go client reported whichever of the two refusals came last. The exporter took whatever history the archive led into.

**Fix.** `other_history` outranks `gone`. The exporter also stops where the archive's history changes.

**Test.** `TestGoneDoesNotHideAnotherHistory`, which fails without the first. `kafka-meets-an-override-in-the-archive.txtar` fails without the second.

**Cost.** None.

**Attack.** The finder ran the fix on real processes. The exporter stopped in 12 of 12 starts, and random kills and vouches found nothing. With an operator's credentials it still reads a lost history from a halted replica before it stops.
That is no bug: those writes were answered in the history that the exporter named, and carry its name. It could as well have read them just before the override, and it stops with `other_history` either way.
