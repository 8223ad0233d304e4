# A fifth session of `usage` is granted the money that the first still holds

**Open.**

**How it showed.** An account with money for 40 s was granted 10 s in each of five sessions. All used their grants, and a fifth of the usage went unpaid. Diameter's sessions are not evicted, but such a report may take money that they hold.

**Cause.** RULES.md has a fifth `usage` reservation (a 65th, if the account is pooled) take the place of the oldest, which it presumes lost.

**Fix.** Not tried. Declining the fifth would close it. That changes RULES.md, the tariff and the model, and the tests and workloads that rely on the eviction: `TestAFifthSessionReplacesTheLongestSilent` and `TestTheOldestReservationMakesWay` require it.

**Test.** `TestAFifthUsageSessionIsNotGrantedTheFirstOnesMoney` is expected to fail.

**Cost.** None.
