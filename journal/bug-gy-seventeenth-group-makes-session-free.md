# A session that was granted 17 rating groups could not be terminated, and its last usage was free

**How it showed.** The termination was declined with `bad_services`, and none of 17,000 kB was charged.

**Cause.** A request could have 16 entries, and a session could hold 32 reservations, or 256.

**Fix.** A session holds at most 32 reservations, and a request may have 64 entries. If a termination has more, the gateway leaves out those that report nothing.
To fit in a command's fuel, the tariff adds up the reservations once for each request, and not twice for each entry. Allowing 128 entries ran out of fuel, and so did a plain search of the session's reservations for each of 64.

**Test.** `many_groups_test.go` is the reproduction, unchanged. `TestTheLongestReportOfTheFullestAccountHasFuelToSpare` sends 64 entries to an account with 256 sessions and 320 reservations, which took 655,000 of 1,000,000 fuel. The reproduction was seen to fail without the fix.

**Cost.** One session of a pooled account gets 4010 for a 33rd reservation. A request that reports usage in over 64 entries, or exceeds the gateway's 8 KiB, is still refused whole.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.

**Attack.** A second reviewer sent 64 entries to an account with 260 sessions and 320 reservations, with ids as long as a gateway's, also as the first touch after an upgrade and with half of the reservations just expired (`fullest_test.go`).
The record fitted, and the most fuel was 676,000. **A report of 65 entries is still not charged at all,** which a network can cause by reporting each service of a group apart. `TestAReportOfMoreThan64EntriesIsCharged` is expected to fail.
