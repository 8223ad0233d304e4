# Randomness from a library got no warning

**Found by** an independent test of writing rules, by a model.

**How it showed.** Rules that made a UUID built in silence, and gave the same one in every command.

**Cause.** Only the author's own packages were searched.

**Fix.** The build names each library that imports `crypto/rand`.

**Test.** `TestALibraryThatWantsRandomnessIsWarnedOf`.

**Cost.** None.
