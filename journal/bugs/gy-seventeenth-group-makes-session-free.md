# A session that was granted 17 rating groups could not be terminated, and its last usage was free

**How it showed.** The termination was declined with `bad_services`, and none of 17,000 kB was charged.

**Who found it.** An independent review of release 1.1.0.

**Cause.** A request could have 16 entries, and a session could hold 32 reservations, or 256.

**Fix.** A session holds at most 32 reservations, and a request may have 64 entries. If a termination has more, the gateway leaves out those that report nothing.
To fit in a command's fuel, the tariff adds up the reservations once for each request, and not twice for each entry. Allowing 128 entries ran out of fuel, and so did a plain search of the session's reservations for each of 64.

**Test.** `many_groups_test.go` is the reproduction, unchanged. `TestTheLongestReportOfTheFullestAccountHasFuelToSpare` sends 64 entries to an account with 256 sessions and 320 reservations, which took 655,000 of 1,000,000 fuel. The reproduction was seen to fail without the fix.

**Cost.** One session of a pooled account gets 4010 for a 33rd reservation.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.

**Attack.** A second reviewer sent 64 entries to an account with 260 sessions and 320 reservations, with ids as long as a gateway's, also as the first touch after an upgrade and with half of the reservations just expired (`fullest_test.go`).
The record fitted, and the most fuel was 676,000. But a report of 65 entries was not charged at all, which a network can cause by reporting each service of a group apart.

**Fix.** The rules now take 204 entries. They find an entry's reservations by binary search, and visit the bundles once for each service. 256 entries ran out of fuel.
The gateway lets a request's services take it over 8 KiB, and admits few such requests at a time. Beyond 204 entries it sends the sum of each group's usage, which borrows from that group's grants.

**Test.** `TestAReportOfMoreThan64EntriesIsCharged`, which failed before the fix, `TestALongUpdateIsChargedOnItsGrant` with 200 and 800 services, and `TestTheMostEntriesFitInACommandsFuel`, whose worst case took 901,000 fuel.

**Cost.** A request of over 204 entries is granted nothing. One with usage in over 204 rating groups is still refused whole, with 5012. A session holds at most 32 grants, so most of that usage had none.

**Attack.** An independent tester sent random requests of 204 entries to the fullest accounts, in `sdktest` and not on real processes. The most fuel was 861,000.
