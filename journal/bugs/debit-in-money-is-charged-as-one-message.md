# A debit in money was charged as one message

**Found by** an independent test of the gateway, by a model.

**How it showed.** A direct debit of 5.00 in CC-Money got 2001 and cost one SMS. Usage reported in money was free. An update that reported only another unit and asked for more got 2001 and a new grant.

**Cause.** The gateway did not read CC-Money, so such units looked empty. It looked for foreign units in a report only if the entry asked for nothing.

**Fix.** An amount of money gets 5031, and so does a report in only other units, whether it asks or not. The other places that read one of two values are closed too: a repeated counter, rating group, date or network gets 5009, and a second subscriber or a network with no country code gets 5004. A total and directions that stand apart were charged as the larger. That is now so only if they are equal, and otherwise they get 5031.

**Test.** `TestEveryAmountIsChargedOrRefused` makes 5,000 entries, lists every cost that each could mean without the gateway's code, and requires 5031 unless there is exactly one. Also `TestARequestThatSaysTwoThingsIsRefused` and `TestOctetsThatMayBeCountedTwiceAreRefusedUnlessTheyAgree`.

**Cost.** A few more passes over each request's AVPs.
