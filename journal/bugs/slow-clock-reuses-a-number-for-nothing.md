# A request from a slow clock got 2001 under a used number, and was not charged

**Found by** an independent test of the gateway, by a model.

**How it showed.** The clock was 270 s slow. Six minutes after the first request, another with its number reported 55 s, which were free.

**Cause.** The rules compared the network's date with the cluster's time.

**Fix.** They compare it with [the first one's trace](../what-an-account-remembers.md). A request passes for a copy only if that is there, with the same date and amounts.

**Test.** `TestAUsedNumberIsDeclinedWhateverTheClockSays`.

**Cost.** A true copy that finds neither its receipt nor its trace gets 5012 in place of 2001.
