# A generated client's call circled among observers, and never reached a voter

**How it showed.** With ten observers at the caller's site, a call that they may not pass on ended as `not_relayed` after its whole minute.

**Who found it.** An independent test of release 1.5.0 (a model).

**Cause.** The clients took that refusal for a failed replica, and paused after each. The first observers were ready again before the call had got past the last.

**Fix.** The clients know which replicas are observers. After `not_relayed` a call tries only voters, at once. After any other failure, each site's voters and each site's observers take turns.

**Test.** The rows about observers in `TestEveryClientEndsItsCallsAlike`.
