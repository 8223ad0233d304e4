# A late copy charged an event that had got 4012

**Found by** an independent test of the gateway, by a model.

**How it showed.** The network dropped the message. After a top-up, a copy that came six minutes late paid for it.

**Cause.** A declined command can store nothing, so only the receipt knew.

**Fix.** Such an event is `ok`, with a refusal for each entry. [Traces](../what-an-account-remembers.md) include it. It is no activity, and the gateway still answers 4012.

**Test.** `TestALateCopyOfAnEventThatLackedCreditIsNotCharged` and `TestAnEventThatLackedCreditIsNeverChargedAndIsNoActivity`.

**Cost.** A program that calls `credit_control` itself must read the refusal of an event. A probation no longer counts these among the declines.
