# A repeat of a refused report got 2001

**How it showed.** A report of more than its session had time to use was refused. Its copy came minutes later, with no receipt, and got 2001, though nothing was charged. The reverse could happen too: a copy of a report that only just fitted was refused, since the first had ended its grant.

**Cause.** A repeat was judged anew, by the session's age and grants of that moment.

**Fix.** A session remembers which entries of its last request were refused, in 32 bits, and a repeat keeps those verdicts. Entries from the 32nd on share a bit, and are judged anew if one of them was refused. Remembering the age would not do, since the grants change too.

**Test.** `TestARepeatKeepsTheVerdictsOfItsFirstCopy`. The model was changed by the same hand as the rules.
