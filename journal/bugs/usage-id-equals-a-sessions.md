# A `usage` whose id equalled that of a session's reservations removed one in the tariff, and all in the model

**How it showed.** The tariff and the model disagreed, and RULES.md did not say which was right.

**Who found it.** An independent review of release 1.1.0.

**Cause.** Both methods kept their reservations under one kind of id, and a session may have several with the same one.

**Fix.** Neither was right. A reservation says whether credit control made it, and `usage` never sees those that it did. See [the grants' cover](grants-lose-their-cover.md).

**Test.** `TestUsageLeavesTheReservationsOfASessionAlone`.

**Cost.** None beyond that of the grants' cover.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.
