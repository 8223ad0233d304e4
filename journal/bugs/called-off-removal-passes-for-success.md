# Release 1.3.0's `voters remove` exited with 0 after its removal was called off

**Found by** an independent test of the core, by a model.

**How it showed.** In the roll, a script that went by the exit code would next destroy the folder of a voter that the majority needed.

**Cause.** [Calling a removal off](removal-stays-leaving-and-blocks-moves-and-upgrades.md) was tied to no level. That release's stages never go back, so it takes a settled list for a finished change.

**Fix.** The leader calls a removal off only from level 5. Operators replace their binaries before that raise.

**Test.** `removal-waits-at-level-4.txt`.

**Cost.** At level 4 such a removal waits for the missing voter, as it does in release 1.3.0. That release's command still misreports one at level 5.
