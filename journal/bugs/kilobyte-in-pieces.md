# A kilobyte that was reported in pieces could go unpaid

**How it showed.** Two services shared a grant of one kilobyte, and another rating group had a second. One service reported an octet, the group 999, and the other service 999. The group was granted its kilobyte again, and 10 millionths went unpaid.

**Who found it.** That was not recorded. It was written up with [the fix for shared grants](report-on-part-of-a-grant-is-uncovered.md).

**Cause.** RULES.md. A session pays for a kilobyte at its first octet, and any of its groups may use the rest. A report drew cover for what it paid, and not for what it used. So the first grant's cover paid for the second's usage, and the second's was released.

**Fix.** Rule 10 of `tariff/cover.go`. Payment is as before, but cover and loans go by the octet. A reservation gives up a kilobyte at its first octet, and keeps the rest as its own `spare`.
A kilobyte that is given up but not paid for is saved, with its terms, for the entry that will pay for one without drawing it. Between requests it lies in the newest reservation with spare octets, so it takes no place and outlasts all that may need it.

**What failed.** At first we never forgave a loan's last kilobyte, and had the account refill it. That left one failure in about 46,000 histories, since the saved kilobyte could lie in another group.
The first form of the present fix took too much fuel: a search for the costliest request reached 981,000. Its loops now keep less in memory.

**Test.** `TestAKilobyteThatIsReportedInPiecesStaysCovered`, and `TestShortHistoriesInOctetsKeepTheirCover`, in which 15 of 4,500 histories failed without the fix. With it 60,000 passed, and the first case passed on a real replica.
The rules from before and after also ran the same random requests, with overshoots, zones and both releases' gateways. Replies and accounts were equal, but for the unit of `lent`, in 112,000 that reported whole kilobytes. They were also in 112,000 of plain rating groups that reported any octets in order, through the later gateway.

**Cost.** A reservation has one more field, and for data its `lent` is in octets. A grant with only some octets left keeps its place until it ends or expires.
One search for the costliest request reached 862,000 fuel before, and 875,000 after. It is weaker than [the one that reached 910,000](longest-overtaken-request-runs-out-of-fuel.md), which was not repeated.

**Attack.** An independent tester saw the first case pass on a real replica, through the gateway, and fail there under the earlier rules.
Then 130 nearly empty accounts sent 5,700 requests in odd octets, which crossed and changed zones, from release 1.1.0's v2 through `from110` to v5. Nothing went unpaid, and each session's octets were rounded once.
That run made 1.1.0's grants at the highest price. An earlier one did not, and 4 of 80 accounts had an overrun just after that upgrade, as the known issue of those grants' prices predicts.
A new search changed both the request and those before it, for about ten million tries, and met no trap. It reached **956,000 fuel** under v2, in a case that costs the earlier rules 780,000, and 926,000 under v5. Its records were of about 15 KB.
That is no bound, and is above the 950,000 that the tests allow their own requests. The search did not start from reservations of release 1.1.0. Repeat it before these steps gain any more work.

## A stray report

This is older than that fix. A stray report started with no spare octets, since its session is forgotten. So it could pay for one kilobyte again, with no cover.

An independent tester showed that on real processes. Two services shared a kilobyte, one reported an octet, and the termination overtook the other's report of 999. Four more sessions then ended, each with a request missing.
The 1,000 octets cost 190 millionths and not 95, and an account with only 95 had an overrun. With three such sessions they cost 95.

**Fix.** A stray report starts with the spare octets of its session's reservations. `TestAStrayReportPaysForNoKilobyteAgain` failed without that.

**Cost.** Sent as a stray report, the costliest known request takes about 756,000 fuel, and took 751,000. As an ordinary one it takes no more than before.

**Open** where no reservation keeps the rest of the kilobyte: `TestAStrayReportWithNoReservationPaysForNoKilobyteAgain` is expected to fail. To know it there, an account would have to remember every session that ended with a request missing, so no bounded memory avoids that.

**Attack.** Another independent tester reran the case on real processes, where it cost 95 and left no overrun. Searches for the costliest stray report reached 829,102 fuel, and the costliest known request still takes 956,413.

The fix made one case worse. A reservation may keep spare octets that another entry has since used, and a stray report then gets them again. So one kilobyte of the session may go unpaid.
A request reported one octet of a grant and 999 in another rating group, and a stray report then brought 999 more. The 1,999 octets cost 95. They cost 190 under the earlier rules, or if the session was remembered.
In a test of the rules alone, 3,000 random sessions ended in a stray report. Before the fix, 1,882 paid a kilobyte too much. After it 921 did, and 14 paid one too little, three of them within their grants.
We kept the fix, since it halves the wrong charges.

## Octets that another entry has used

**Fix.** When an account forgets a closed session whose reservations show more spare octets than it has, it keeps the true number in `remainders`. That session's stray reports use it and update it, so its octets are rounded once. Other sessions are charged as before.

**Comparison.** The rules from before and after ran 20,000 random sessions that ended in one to three stray reports. The fix brought 461 nearer to their true kilobytes, and took none further. Those that paid too little fell from 117 to none.
Then 2,000 accounts ran 73,317 overlapping sessions, most of them made to be of this kind, and often enough to fill the list. It made 10,659 better and none worse. Those that paid too little fell from 3,583 to 728.

**What failed.** We first wrote the session's spare into its reservations as it was forgotten, which needs no bound. Of 6,000 sessions that made 1,963 better and left none paying too little, but it made 32 worse.
The first stray report ends those reservations, so a second may pay for a kilobyte again, and the missing kilobyte used to cancel that. One session reported 1 and 466 octets in two groups, and stray reports brought 999 and 2,322. That is 4 kilobytes, and the attempt counted 5.

**Cost.** Up to 16 small entries in an account. Adding up a request's usage now takes about 13 fuel less for each entry, so the longest requests in the tests take 2,600 less than before, or 700 less with this list and `unordered` both full.
A termination that forgets a session takes up to 10,000 more. The request that took 956,413 was not kept, so it was not run again.

**Test.** `TestAStrayReportGetsNoOctetsThatAnotherEntryHasUsed` and `TestStrayReportsShareWhatIsLeftOfAKilobyte` fail without the fix.

**Open** for a session that is forgotten within five minutes of 16 others of this kind, or longer if the account's dates are ahead. It is charged as before, and `TestASeventeenthSessionsStrayReportGetsNoUsedOctets` is expected to fail.
To make room for it, the account would have to drop a session between two of its stray reports, as the failed attempt did.

**Attack.** An independent tester reran the case on real processes, where 1,999 octets now count as two kilobytes. Forty random sessions with stray reports cost the same as before.
In 750,000 tries with both lists full, no request ran out of fuel. The costliest was a termination of 939,161, which took 930,369 before. The largest record was 18.4 KB.

**Fixed in release 1.3.0.** The account keeps the spare octets, since sessions get forgotten. Both open cases pass, in `octets_test.go`. See [One quota for each name](../one-quota-for-each-name.md).
