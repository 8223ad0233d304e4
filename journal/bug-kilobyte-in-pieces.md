# A kilobyte that was reported in pieces could go unpaid

**How it showed.** Two services shared a grant of one kilobyte, and another rating group had a second. One service reported an octet, the group 999, and the other service 999. The group was granted its kilobyte again, and 10 millionths went unpaid.

**Who found it.** That was not recorded. It was written up with [the fix for shared grants](bug-report-on-part-of-a-grant-is-uncovered.md).

**Cause.** RULES.md. A session pays for a kilobyte at its first octet, and any of its groups may use the rest. A report drew cover for what it paid, and not for what it used. So the first grant's cover paid for the second's usage, and the second's was released.

**Fix.** Rule 10 of `tariff/cover.go`. Payment is as before, but cover and loans go by the octet. A reservation gives up a kilobyte at its first octet, and keeps the rest as its own `spare`.
A kilobyte that is given up but not paid for is saved, with its terms, for the entry that will pay for one without drawing it. Between requests it lies in the newest reservation with spare octets, so it takes no place and outlasts all that may need it.

**What failed.** At first we never forgave a loan's last kilobyte, and had the account refill it. That left one failure in about 46,000 histories, since the saved kilobyte could lie in another group.
The first form of the present fix took too much fuel: a search for the costliest request reached 981,000. Its loops now keep less in memory.

**Test.** `TestAKilobyteThatIsReportedInPiecesStaysCovered`, and `TestShortHistoriesInOctetsKeepTheirCover`, in which 15 of 4,500 histories failed without the fix. With it 60,000 passed, and the first case passed on a real replica.
The rules from before and after also ran the same random requests, with overshoots, zones and both releases' gateways. Replies and accounts were equal, but for the unit of `lent`, in 112,000 that reported whole kilobytes. They were also in 112,000 of plain rating groups that reported any octets in order, through the later gateway.

**Cost.** A reservation has one more field, and for data its `lent` is in octets. A grant with only some octets left keeps its place until it ends or expires.
One search for the costliest request reached 862,000 fuel before, and 875,000 after. It is weaker than [the one that reached 910,000](bug-longest-overtaken-request-runs-out-of-fuel.md), which was not repeated.

By reading, a stray report still starts with no spare octets, since its session is forgotten. It may pay for one kilobyte again, with no cover. That was so before, and was not run.
