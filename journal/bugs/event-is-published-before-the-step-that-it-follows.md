# With the quota overdrawn, a call's event was published before the timers that it saw

**Who found it.** An independent test of timers, jobs and conversions, by a model.

**How it showed.** A call read a key and emitted its balance, while that key's timers had no room. The feed gave the balances 800, 900, 800, 800.

**Cause.** Steps that did not fit were dropped from every entry that the call had not written, and the call stood.

**Fix.** From level 5 a call's steps are all stored, or it is refused as `state_full`. That also covers a call that reads one key and writes another, and a decline.

**Test.** `step-x-quota.txt`, and `TestEqualAccountsEndEqual`, in which every answer must be the sum of what was published.

**Cost.** While the quota is overdrawn, such calls wait for room.
