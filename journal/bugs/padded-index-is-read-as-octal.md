# An index with a leading zero was read as octal

**How it showed.** An independent tester of the clients gave `restore --until-index` an index in the padded form of Kafka's header. For 1700 it got the state at 960, and so lost 740 writes.

**Cause.** The library that parses the command line guesses an integer's base.

**Fix.** Every integer on `rulebook`'s command line is decimal.

**Test.** `padded-index.txtar`, which fails without the fix.

**Cost.** `0x10` and `1_000` are no longer taken.

**Attack.** Another independent tester tried integers on the real command line, and found nothing. By reading, `ccr`, `gy` and `drill` still read octal, which was [mended later](ccr-reads-a-padded-amount-as-octal.md).
