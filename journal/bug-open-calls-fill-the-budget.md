# Open HTTP calls alone could fill the budget, and have connections closed

**How it showed.** [http.md](http.md) records a collapse: open requests filled the budget, and each closed connection came back with a handshake and its calls. A test with a small budget showed the first step of that.

**Cause.** The governor limits each caller's open calls, but nothing limited their sum to what the budget holds.

**Fix.** A replica takes one open call for each 12 KiB of its budget. Beyond that it refuses the callers that have an equal share, so one caller cannot shut out the rest. Large bodies, and single gRPC calls, which are charged 16 KiB, can still fill the budget first.

**Test.** `TestOpenCallsAreRefusedBeforeTheyFillTheBudget`, which failed without the fix. The collapse itself was not run again.

**Cost.** Refusals begin at about 43,000 open calls under the largest budget, and 11,000 under the smallest. Two more atomic operations for each single call, not measured.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.
