# An event in two units paid for only one

**Found by** an independent test of the gateway, by a model.

**How it showed.** 600 seconds beside one service-specific unit, in a context with no unit, got 2001 and cost one SMS.

**Cause.** `rateEvent` took the first unit that was named, in the order of its constants. It also dropped a used amount that differed from the requested one.

**Fix.** Another unit than the entry's own is taken only if it alone has an amount. Anything else gets 5031.

**Test.** `TestEveryAmountIsChargedOrRefused`.

**Cost.** None.
