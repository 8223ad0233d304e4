# The steps for Kafka after a salvage lost writes that were kept

**Found by** an independent test of the outlets, by a model.

**How it showed.** Consumers reversed all after `final_index`, and an exporter that was beyond the restored index never sent the salvaged writes again.

**Cause.** The manual sent the salvaged feed only if the exporter was behind.

**Fix.** `salvage` prints two commands, which are right wherever the exporter is. A reset with `--until` begins at the cursor if that is lower, unless the archive itself begins at `--after`.

**Test.** `TestTheStepsAfterASalvageLeaveAConsumerEqualToTheLedger`, from five places, and `salvaged/kafka.txtar`, which runs the first command as printed.

**Cost.** None.
