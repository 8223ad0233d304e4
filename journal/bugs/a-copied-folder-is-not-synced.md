# A power cut destroyed logs that began in a freshly copied folder

**How it showed.** We copied each voter's folder from `init` to its machine with `cp`, started it, and cut the power of all seven under a minute later. None could start, since its `cluster.json` was empty.
With the credentials put back, each set its whole log aside as damaged, and the cluster waited for an operator. It gave no wrong answer, but the answered writes after its snapshots were only in those damaged logs.

**Cause.** `init` syncs what it writes, but `cp` does not. A replica synced only its own writes, and its log still named a table from the copy, which the cut left empty.
Our simulated power cuts lose only what the replica itself has left unsynced, so none could show this.

**A wrong guess.** We first blamed the script, and meant to add a `sync` to it. But the manual tells operators to move those folders, and a restored or moved disk arrives in the same way.

**Fix.** `serve` first syncs the files of its folder and of its data, and the folders that name them. If that fails it warns and starts, since a replica must start on a full disk.

**Test.** At first only the syncing had one, and that `serve` calls it was shown by [a run on separate machines](../three-questions-for-many-machines.md#faults).
[A later fix](moved-archive-is-lost-in-a-power-cut.md) covers the whole kind, with `TestAPowerCutAfterACommandTakesNoneOfItsFiles`.
