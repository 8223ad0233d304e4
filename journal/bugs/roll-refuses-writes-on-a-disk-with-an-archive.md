# A roll from 1.3.0 refused writes on a nearly empty disk that had an archive

**Who found it.** An independent test of the roll, by a model. It came from [the fix for an absent archiver](absent-archiver-stops-a-cluster-on-small-disks.md).

**How it showed.** A volume of 5.5 GiB had 1.2 GiB of other files, and a state of kilobytes. As soon as the binary was replaced, new records and keyed top-ups were refused.

**Cause.** The archive's 4 GiB counted towards refusals at once, even where they could not have fitted beside an empty state. The room for overwrites had the same flaw.

**Fix.** Below level 5 both precautions only raise the alarm. The raise is refused while it would turn one into refusals. And the archive's log refuses nothing in a room of under 5 GiB, where the state is not what stands in its way.

**Tests.** `TestPrecautionsRefuseNothingUntilTheyBind` and `TestARaiseIsRefusedIfItWouldStopNewRecords` fail without the fix.

**Cost.** At level 4, an operator who ignores the alarm can still let the state take that room.
