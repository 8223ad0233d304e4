# `serve --data` on a folder that was no replica's moved its files away, and deleted the large ones

**How it showed.** A voter was started on the archive's folder. Within seconds a snapshot of 300 MB in the archive no longer existed anywhere.

**Who found it.** An independent review of release 1.1.0.

**Cause.** A folder with `log/` or `snapshots/` and no `identity` was taken for a disk that had lost its label, and both were set aside. The shelf then shredded every large file among the snapshots that were set aside.

**Fix.** Without a sound label, a folder is refused if its log has neither a mark nor a floor, if its snapshots have a name that no shelf gives, or if it has a stranger's `identity` and nothing of a disk.
A disk with a damaged label still starts by itself. The shelf also ignores every name that it did not give: on a sound disk it used to delete an operator's `monday.snapshot` at the next start.

**Test.** `not-a-disk.txtar`, which now asks for the refusal and no longer sleeps. `TestAFolderThatIsNoDiskIsLeftAlone` and `TestADiskRemovesOnlyTheSnapshotsThatItNamed` failed without the fix.

**Cost.** A disk that has lost its label, and has a stray file among its snapshots, needs an operator. A refused folder is left with an empty file, `lock`.

**Attack.** An independent reviewer tried a folder in which `log`, `log.new` or `snapshots` is a plain file, such as a process's redirected output. It could not be listed, so it passed for absent, and the folder was taken over.
Whatever cannot be listed is now refused, and `TestAFolderThatIsNoDiskIsLeftAlone` has those cases.
A second reviewer read that change, and found no fault. A disk that has lost its identity, and whose log cannot be listed, is now refused too, which loses nothing.
