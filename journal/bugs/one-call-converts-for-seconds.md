# In a migration, one call of hostile rules can hold every replica for seconds

**How it showed.** It was admitted in the guarantees. A call may touch 128 records, and each conversion has a million fuel of its own. At 35 ms for the worst million, that is 4.5 s.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** Only the number of records is bounded, and not the sum of their fuel.

**Fix.** None, and none was built. A bound on the sum must fail or refuse a call that succeeds once the sweep has passed its records. So a command could tell whether the sweep came first, which [is promised never to happen](../convert-on-touch.md).
Nor would it bound the stall: 128 calls of the same rules in one batch take as long, with no migration. Less fuel for each conversion would leave records stuck that convert today.
What remains is a new host level with other prices. [Every price of a load that we measured](../sandbox.md#fuel) either leaves seconds or fails honest rules. A charge for each distinct chunk that is read is untried. Only an operator can install such rules, and an upgrade removes them.

**Test.** This is a stated limit. `TestOneCallConvertsOnlyTheRecordsThatItMayTouch` holds the bound, and that the answer does not show the sweep.

**Cost.** None.
