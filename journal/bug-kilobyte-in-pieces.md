# A kilobyte that is reported in pieces may go unpaid

**Open.**

**How it showed.** Two services shared a grant of one kilobyte, and another rating group had a second. One service reported an octet, the group 999, and the other service 999. The group was granted its kilobyte again, and 10 millionths went unpaid.

**Who found it.** That was not recorded. It was written up with [the fix for shared grants](bug-report-on-part-of-a-grant-is-uncovered.md).

**Cause.** RULES.md. A session pays for a kilobyte at its first octet, and any of its groups may use the rest. So the first grant's cover paid for the second's usage, and the second's was released. Each such report can lose one kilobyte.

**Fix.** None was kept. Spare octets for each reservation would break the promise that a session's data is the sum of its octets, rounded once. Paying at a kilobyte's last octet has the same fault the other way round.
We built one: the last kilobyte of a loan is never forgiven, and the account refills it at each request. The test below then passed, and in a search over histories in octets, one failure was left in about 46,000, where there had been one in about 2,900.
In that one, the kilobyte that the other group had saved stayed reserved for a missing request. A whole cure would also need loans between groups. We dropped it, since it did not close the bug, and held a kilobyte and a place for every grant of data that had lent.
What is left to try is to keep a report's last fraction unpaid in the reservation that covers it, until that ends.

**Test.** `TestAKilobyteThatIsReportedInPiecesStaysCovered` is expected to fail.

**Cost.** None.
