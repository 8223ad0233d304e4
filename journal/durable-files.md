# Durable files are written in one place

**The problem.** The storage, the cluster's folder, the commands and the archive's store each had their own code to write a file and sync it. Only the first could be made to fail in a test.
Independent tests by a model, with power cuts that really drop unsynced writes, then found a missing sync or a replaced file in each of the others.

**The choice.** `internal/durable` drafts, publishes, removes and adopts files, and a lint forbids the raw calls elsewhere. Its exemptions are files that nothing relies on after a cut.

| Option | Why, or why not |
|---|---|
| Work on Pebble's `vfs.FS` | The Go client imports `internal/cluster`, and would have gained eleven modules. That interface has no modes either, so a key would be readable for a moment |
| A small interface of its own, generic in the type of a file | Chosen. The commands keep their `*os.File`, the storage its `vfs.File`, and the tests get the crashable file system through `pebblefs` |
| Adopt a folder with `syncfs` alone | It waits for every other program's writes to that volume, and only Linux has it |
| Adopt it file by file alone | An archive gains two segments a second, so a week of it is a million files |
| File by file, up to 4,096 names below each subfolder, and then `syncfs` | Chosen. The threshold was not measured |
| Publish with `RENAME_NOREPLACE` | NFS lacks it. A hard link works there, and on a volume with no links an empty file holds the name until the rename |

**Tests.** `TestEachChangeOutlastsAPowerCutOrFails` cuts the power before each sync, and fails each in turn. The commands read their files through `os`, so they cannot run on a file system in memory.
`TestAPowerCutAfterACommandTakesNoneOfItsFiles` runs them on the real one, notes each file and folder as it is synced, and compares that with what they leave.
