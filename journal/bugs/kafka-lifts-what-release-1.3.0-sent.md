# A reset with a narrower filter lifted old writes, and all were booked twice

**Found by** an independent test of [an unreleased fix](slow-clock-lowers-kafka-order.md#the-fix), by a model.

**How it showed.** Release 1.3.0 had exported everything. A run with `--method topup --reset` sent each top-up again with a higher `order`.

**Cause.** The old cursor named no filter, and the reset named no history. So a write that the filter left out passed for one that a new history had lost.

**Fix.** Nothing is lifted if the source names the topic's own history, and a record of 1.3.0 proves no parting. Each lift is logged.

**Test.** `TestANarrowerFilterLiftsNothingThatRelease130Sent`.

**Cost.** Where 1.3.0 had sent the lost writes, `order` could go down, until [a later fix](kafka-order-goes-down-without-its-cursor.md).
