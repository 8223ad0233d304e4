# Any write that was catching up stored its steps beyond the quota's overdraft

**Found by** the model that [let deletes catch up](full-quota-locks-a-key-whose-timer-repeats.md), as that fix's cost.

**How it showed.** With the quota overdrawn, a payment to a key with thousands of timers due grew that key, and the disks' ceiling did not stop it.

**Cause.** Nobody could know that a call was a delete until it had read its key, so every writing method was let through.

**Fix.** Such a call is first tried on its keys as far as they have caught up, and that trial is thrown away. Its steps are stored only if it then takes away what they add. If it succeeds otherwise, it gets `state_full`.
An independent test, by a model, then locked out a delete that is declined until its timers have run. For a while any decline could therefore pass the quota.
Now the trial first runs each timer that is still due once, as if it were due at that moment. So it sees such a delete succeed, and any other decline gets `state_full`.

**Tests.** `step-x-quota.txt` and `TestAWriteThatIsDeclinedWhileItCatchesUpStaysWithinTheOverdraft`.

**Cost.** Such a call runs up to three times. A delete that is never sent again leaves its one key grown. One that needs thousands more runs of a timer to succeed, or a value in an old layout, gets `state_full` until there is room: no bounded trial can tell it from a decline.

**Why a read is still refused.** It could be answered from steps that are dropped, but [a repair then takes the answer back](read-under-a-full-quota-is-taken-back-by-a-repair.md). To store them, or even a note of whose code they had, lets reads grow the state without bound. A retryable refusal is all that is left.
