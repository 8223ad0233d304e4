# `status` approved a restart during which every call got `disk_full`, and was content while they did

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With one disk of three nearly full, `status --may-restart` approved the restart of another voter, and all calls were refused until it returned. With all disks full, `status` said that any voter might be restarted, and exited with 0.

**Cause.** Calls are refused once the majority needs an exhausted disk. The margin counted such a voter like any other.

**Fix.** [The one definition](../who-counts.md) leaves it out, for restarts and for changes of voters. While calls are already refused, nothing is spare and `status` fails, but the voters can still be moved to larger disks.

**Test.** `TestAVoterWhoseDiskIsExhaustedIsNoSpare`.

**Cost.** None.
