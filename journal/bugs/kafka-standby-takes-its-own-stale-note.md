# A standby exporter missed a lift that another name had noted

**Found by** an independent test of [an unreleased fix](kafka-lifts-an-order-that-nothing-remembers.md), by a model.

**How it showed.** Two exporters of one topic had different credentials. One lifted `order`, the brokers lost both topics, and the other took over. It sent lower orders, and a consumer dropped a write.

**Cause.** A replica gave each name only its own note, if it had made one.

**Fix.** It also gives the latest of any other name. The exporter takes that one's lifts, if they extend its own.

**Test.** `TestAStandbyTakesALiftThatAnotherNameHasNoted` and `TestANameHearsOfAnothersLaterNote`.

**Cost.** Notes go by a topic's name. So one that is lost with its cursor may take the lifts of a namesake on other brokers, and send the writes of that stretch again with a higher `order`. Give each topic a name of its own.
