# Four ways in which a replica misjudged its own disk

**Who found them.** A review of the design and an independent test, both by models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A blank voter on a full disk exited | Only a log that exists can be opened without writing | `serve` logs why, and tries again each second. It answers no probe meanwhile | `blank-full-disk.txtar` |
| A copied folder counted a reserve that held nothing | The reserve's blocks lie beyond its end, and only its name was checked | Its blocks are counted, and it is made again | `TestACopiedReserveIsMadeAgain` |
| If the volume could not be measured, every guard was lifted in silence | Zero stood for unknown, and for roomy | The error is logged, and the replica goes by the room that it last had | `TestAVolumeThatCannotBeMeasuredKeepsItsRoom` |
| While another program filled the volume quickly, no measurement counted | A loss had to show twice, and each measurement showed a new one | Each is reported, without the part of the loss that is new | `TestAVolumeThatFillsQuicklyIsOneMeasurementBehind` |

The first three tests fail without their fixes. The last bug was found by reading, and its test covers only the function that replaced the faulty condition.

A voter that halts on a full disk now also says that it may lack inodes, or have reached a quota.

**Cost.** None.
