# A cluster can have only 63 voters in its life

**A limit, which is kept.**

**How it showed.** The 63rd move of a single voter is refused. Nothing is lost, and the cluster goes on serving.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** A set of voters is one word, and no number is used twice, so that an old disk or roll cannot pass for a present voter's.

**Fix.** Not tried. Using a number again needs a generation in every roll, vote and attestation, and in the Spin model. Wider sets would only move the limit. A restore counts afresh, at the price of an outage, and replacing a machine under its host name uses no number.

We later looked at reusing only the numbers of voters that were removed before the last rotation, whose keys are dead. That is not enough. A present voter's old disk has today's key, and an old roll in which the number is the removed voter's.
It would count the newcomer's vote for that seat, and a learner's too. Cluster files, votes on staged modules and signed removals also go by a member's place in a list that only grows. We did not build it.

We also read through what wider sets would take. A vote on a module names its voter in one byte, so 255 is the most without a new command. Even that changes the set in every quorum and tally, three fields of a report, two of the state, and the 128 KiB of a handshake, which holds an order for each removal. We did not build that either.

**Test.** `TestTheLastMovesAreWarnedOfAndTheNextIsRefused`. `rulebook voters` warns from when 14 admissions are left, which is enough to move each of seven voters twice.

**Cost.** None.
