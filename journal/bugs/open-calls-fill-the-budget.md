# Open HTTP calls alone could fill the budget, and have connections closed

**How it showed.** [http.md](../http.md) records a collapse: open requests filled the budget, and each closed connection came back with a handshake and its calls. A test with a small budget showed the first step of that.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** The governor limits each caller's open calls, but nothing limited their sum to what the budget holds.

**Fix.** A replica takes one open call for each 12 KiB of its budget. Beyond that it refuses the callers that have an equal share, so one caller cannot shut out the rest. Large bodies, and single gRPC calls, which are charged 16 KiB, can still fill the budget first.

**Test.** `TestOpenCallsAreRefusedBeforeTheyFillTheBudget`, which failed without the fix. The collapse itself was not run again.

**Cost.** Refusals begin at about 43,000 open calls under the largest budget, and 11,000 under the smallest. Two more atomic operations for each single call, not measured.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.
A later run on real processes showed that it was not enough. With 128 HTTP/2 connections that sent calls without a pause, a replica on two cores still closed connections for memory, and another caller waited 4.6 s.
Refusals hold their memory until they are written, which is the likely cause. With [refusals slowed down](a-flood-starves-a-replica.md), two such runs closed none, and that caller waited 0.4 s at most.
