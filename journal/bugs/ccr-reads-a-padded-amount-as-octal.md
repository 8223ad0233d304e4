# `ccr --want 010` charged for eight

**How it showed.** An independent tester gave the Diameter test client a padded amount. `gy` and `drill` read their numbers in the same way.

**Cause.** [The fix for `rulebook`](padded-index-is-read-as-octal.md) was private to that command.

**Fix.** It is now package `decimal`, which `rulebook`, `gy`, `ccr`, `drill` and the comparison all use. The audit, the search of the model and the tests' own flags use Go's package `flag`, and still guess the base.

**Test.** `padded.txtar`, which fails without the fix, reruns the case on a real gateway and cluster. `TestAPaddedNumberIsNotOctal` has the other kinds of flag.

**Cost.** These commands no longer take `0x10` or `1_000`.

**Attack.** Another independent tester read the change and ran its tests, and found no fault. Every command that uses this parser has the option.
