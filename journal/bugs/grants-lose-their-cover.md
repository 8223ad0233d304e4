# In four ways, a grant of Lanterna's that was used in time went unpaid

**How it showed.** The network used no more than it was granted and reported within 150 s, and `overrun` grew. An overtaken update could not see the bundle that its own reservation held.
`usage` removed a Diameter session's reservation to make room. A bundle expired under a grant. And a grant made off peak was charged at the peak price.

**Who found it.** An independent review of release 1.1.0.

**Cause.** RULES.md itself. A reservation only kept others away from money and units. Its own report was priced afresh, as if there had been no grant.

**Fix.** A reservation keeps its terms: the units bought, and their rate. A report first *draws* on its reservations, and pays the lower of today's price and theirs. Bundled units stay free if their bundle has gone.
That also covers an upgrade that raises a price, and a subscriber who roams in mid-grant. `usage` draws in the same way, and sees only its own reservations.

A reservation now names its session and the request that it was granted to, so sessions need no slot. A request ends only the reservations of earlier ones.
Looking for the same mistake showed its mirror: a request or a termination released cover on which the request that it had overtaken was about to report. So an ended reservation stays while a later number is missing,
and an account prefers to forget closed sessions that miss none.

Holding money at the highest price of the next 300 s would have needed no new field. But it cannot foresee an upgrade or a change of zone.
The model was changed from RULES.md alone, by someone who had not seen the tariff's change. The two agreed on 44,194 commands of the replay, whose generator now also varies parts, zones and dates.

**Test.** `covered_test.go` is the reproduction, unchanged. `terms_test.go` adds the other ways, and random sessions whose requests cross while the peak begins and a bundle expires. The reproduction was seen to fail without the fix.

**Cost.** The records of all three layouts have new fields, and take a byte more. So a cluster that runs the Lanterna of 1.1.0 needs [a conversion](lanterna-cannot-replace-its-last-release.md).
Money that an overtaken report may need stays held for up to 300 s if that report never comes.
The speed was not measured.

**Attack.** An independent reviewer read the tariff against RULES.md, for requests that cross, repeat or outlive their session, and ran two further ways to lose cover: [a late answer](late-grant-outlasts-its-cover.md) and [a fifth `usage` session](fifth-usage-session-takes-the-firsts-money.md), both now fixed.

**Attack.** A second reviewer ran 200 random histories in which sessions begin, end and cross while events, charges and purchases take all that is free, the peak begins, a bundle expires and the rules are upgraded. Nothing went unpaid. `busy_test.go` keeps 40 of them, and fails if an ended reservation is released while a report is missing.
