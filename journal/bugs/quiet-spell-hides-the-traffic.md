# A quiet spell hid the present traffic from a rehearsal

**How it showed.** After one call and a quiet minute, 2,000 calls a second were given as 154, so rules that could not keep up passed. It also made `rehearsal-traffic.txtar` fail on a busy machine.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The rate was all the remembered calls, over the time since the oldest.

**Fix.** It is the highest rate from any remembered call until the rehearsal, over at least a quarter of a second. A fixed window of a few seconds would still thin out traffic that has just begun.

**Test.** `quiet_test.go`, unchanged. The reproduction was seen to fail without the fix.

**Cost.** A burst just before a rehearsal counts as the present traffic, and may block heavier rules as `too_slow`.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.
