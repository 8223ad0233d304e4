# `swap_sim` gave away another subscriber's IMSI

**Found by** an independent test of the stated limits, by a model.

**How it showed.** A mistyped IMSI was accepted, its owner was then refused it, and a stranger paid for the owner's call.

**Cause.** `provision` stored no SIM, and the first to register an IMSI kept it.

**Fix.** v6's `provision` stores it. An account from before v6 takes its IMSI back when it is registered. Until then the mistake is still possible: rules cannot search the accounts, and a job cannot write a second key.

**Test.** `TestAProvisionedIMSIIsNotGivenAway` and `TestAnAccountFromBeforeV6TakesItsIMSIBack`.

**Cost.** A second entry for each account that v6 provisions.
