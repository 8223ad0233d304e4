# A fifth session of `usage` was granted the money that the first still held

**How it showed.** An account with money for 40 s was granted 10 s in each of five sessions. All used their grants, and a fifth of the usage went unpaid. Diameter's sessions are not evicted, but such a report may take money that they hold.

**Who found it.** An independent reviewer of [the fix for uncovered grants](grants-lose-their-cover.md).

**Cause.** RULES.md had a fifth `usage` reservation (a 65th, if the account is pooled) take the place of the oldest, which it presumed lost.

**Fix.** No reservation is removed to make room. The fifth is declined with `too_many_reservations`, or charged and granted nothing if it reports usage.

**Test.** `TestAFifthUsageSessionIsNotGrantedTheFirstOnesMoney`, which failed before the fix. The two tests that required the eviction now forbid it: `TestAFifthSessionWaitsForAPlace` and the model's `TestNoReservationMakesWay`.

**Cost.** Four lost sessions keep a fifth waiting for up to 300 s. The drill's workloads use two ids for an account, or 64 if it is pooled, so they never meet this.

**Attack.** An independent tester ran five sessions on real processes, alone and beside a Diameter call. The fifth was granted nothing, even when it reported usage, one of the four could still renew, and nothing went unpaid. A pooled account was not tried.
