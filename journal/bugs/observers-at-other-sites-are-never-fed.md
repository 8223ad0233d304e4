# Observers at more than six sites without a voter were never fed

**How it showed.** With one observer at each of ten such sites, four searched for ever. With six sites, two did once three voters were lost.

**Who found it.** An independent review of release 1.1.0.

**Cause.** A replica fed one guest from another site, and referred no asker to it.

**Fix.** A replica that is full refers a guest to its other guests. An observer takes up to four, since a search asks at most 24 replicas and would not reach the end of a chain.
Three levels hold 126 sites beneath seven voters, and 63 beneath four. That is worked out, and we ran 40.

**Test.** `TestEveryOutpostIsFed`, which fails without the fix. We added the case of 40 sites.

**Cost.** An observer may send the log to four other sites, where it sent it to one.

**Attack.** An independent reviewer ran the test once with 100 sites, and once with 60 and three voters lost. Every observer served.
