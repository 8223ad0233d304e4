# In a migration, one call of hostile rules can hold every replica for seconds

**How it showed.** It was admitted in the guarantees. A call may touch 128 records, and each conversion has a million fuel of its own. At 35 ms for the worst million, that is 4.5 s.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** Only the number of records is bounded, and not the sum of their fuel.

**Fix.** From level 5, the fuel of jobs and conversions counts with that of timers, up to 16 million for a call. Beyond that the call gets `catching_up`, and what it ran is stored.
We first held that any bound would show whether the sweep came first. A retryable refusal shows that to no call that runs.

**Test.** `TestOneCallConvertsOnlyTheRecordsThatItMayTouch` holds both bounds, and that the answer does not show the sweep.

**Cost.** A call on many keys with costly conversions takes several tries.
