# A removal that was accepted just after a silent death stayed `leaving` for good

**Who found it.** An independent test of the core, by a model.

**How it showed.** The cluster served, but upgrades hung, and the dead voter could not be replaced.

**Cause.** The server still believed in the dead voter, and changed the list. The leader no longer did, and held back the roll. No step led out of that.

**Fix.** The server waits for [evidence](../who-counts.md) from the new majority, which leaves a window of one round trip. A leader that has held a removal back for ten seconds orders a list in which the leaver is a voter again, and the command fails. From that decision on, it no longer seeks the removal. Quorums are counted only from rolls, so no order of these events is unsafe.

**Test.** The story `removal-just-after-a-silent-death`.

**Cost.** A removal no longer waits for a voter that is away for longer: repeat the command. The command of release 1.3.0 shows the member as a voter, but exits with 0, so [this now needs level 5](called-off-removal-passes-for-success.md). The signed order leaves the state, but a member that kept a copy could still show it to a replica that does not serve.
