# A call ran again when its application resent it under a new name

**Found by** a review of the documented limits, by a model.

**How it showed.** A leaked key can be ended only by revoking its name. A top-up whose answer was lost under that name ran a second time under the new one, with the same idempotency key.

**Cause.** Keys are private to a name, and nothing could say that two names were one application's.

**Fix.** The name says it: `shop+2` succeeds `shop`, and from level 5 the machine keeps the ids of both under `shop`. No earlier release could issue such a name. `revoke`, its refusals and a stopped file of calls all point to it.
Unrelated names must stay apart, since that privacy is a promise too. [The design](../successors.md) has the options.

**Test.** `TestAResendUnderASuccessorsNameRunsOnce`, and `successor.txtar`, whose receipts and file are release 1.3.0's.

**Cost.** One search of the name for each command with an id, and for a successor one copy of its request. Neither was measured.
