# A lifted `order` ran ahead of the clock, and an exporter that forgot the lift lost writes

**Found by** an independent test of [an unreleased fix](slow-clock-lowers-kafka-order.md#the-fix), by a model.

**How it showed.** After a return to an earlier history, the cursor was lost at level 4. The next write had its plain `order`, below the lifted ones, and was dropped as a repeat.

**Cause.** A lift halved the distance to a fixed time, so it lasted for twice the lag.

**Fix.** It now rises by a millionth of logged time, so it ends when that passes the lost writes. Forgetting it does harm only until then, and from level 5 the cluster's note has it.

**Test.** `TestALiftEndsOnceLoggedTimeHasPassedTheLostWrites`.

**Cost.** None.
