# Two numbers inside one Subscription-Id got 2001

**Found by** an independent test of the gateway, by a model.

**How it showed.** The first number was charged, and the second ignored. So it went with two types, and with two numbers in a Subscription-Id-Extension.

**Cause.** The gateway compared Subscription-Ids with each other, but read only the first member of each.

**Fix.** A member that is repeated with another value gets 5009, with itself as the Failed-AVP.

**Test.** `TestARefusalNamesTheAVPThatFailed`.
