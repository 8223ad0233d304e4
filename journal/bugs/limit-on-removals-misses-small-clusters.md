# The limit on removals did not protect clusters of three or five

**Found by** a review of the documented limits, by a model.

**How it showed.** Two of three voters could be removed with good keys, and were then a majority of the old list. A rotation from a stale folder gave a removed voter a new key.

**Cause.** The limit was three at any size, and `rotate` never asked the cluster.

**Fix.** A removal is also refused if the removed voters would be a majority of a list since the last rotation, or in the middle of one. `--rotate-later` overrules that, since `--force` is needed for every move of three voters. `rotate` first asks the cluster for its voters. If it cannot, it says so and goes by the folder, so that case stays open.

**Test.** `second-of-three.txtar` and `TestRemovedVotersAreNeverAMajorityOfAnEarlierList`.

**Cost.** Moving all of three voters takes two rotations.
