# The quotas can allow more than the machines' memory holds

**How it showed.** [An attack](../attacks.md#what-is-left) took every replica to 4.7 GiB with large replies. The default quotas need 30 GiB when they are full, whatever the machines have.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** `init` runs on any computer, and knows nothing of the replicas' machines. `rulebook quotas` checks a raise, but only against the replicas that answer, and nothing checks a voter that joins later.

**Fix.** Voters report their memory, and observers hear of the smallest from their parents. While the quotas do not fit that voter, every replica works out at each tick what the state needs now, by the sum that `rulebook quotas` uses.
From 80% it raises an alarm, and from 90% its front door refuses writes and keyed reads. No result changes, so it needs no level. We had put this off for three reasons:

- *A replica cannot tell which calls add records.* So it refuses deletes too. The way out is to set quotas that fit, which ends the refusals and leaves the job to the state machine.
- *It would still execute what the others admit.* So all go by the smallest voter. One that is out of reach does not count, and stopping it is another way out. Nor does one that is smaller than the state already.
- *A leader could lower the quotas instead.* That is more precise, but changes an operator's settings for good, and must choose between records and receipts.

The code is a new one, `memory_full`. `state_full` tells a caller that no earlier copy ran, and the front door cannot know that. We first used `overloaded`, which [starved the Go client's reads](../reviews/engine.md#the-guard-under-load).
Receipts expire by logged time, so the leader orders a ping each second meanwhile.

`size.Memory` read only the root control group of version 2. It now asks automemlimit's `memlimit`, which finds the process's own group in either version. `TestTheLimitOfAServiceCounts` failed before that.

**Test.** `TestTheStateNeverOutgrowsItsMachines` and the others in its file give a voter a small figure for its memory, and do not really run it out. It fails without the refusal, and `TestTimeMovesOnWhileWritesAreRefused` without the pings.

**Cost.** One atomic load for each call. The sum assumes that a replica has its machine to itself, and leaves a sixth for the Go heap, which is too little below about 4 GiB.
Calls that were admitted before the limit, a migration's sweep, and replicas of 1.2.0 can still add to the state. While writes are refused, so is a resend, and its outcome stays unknown.
