# An archive's folder that went during a write was made again

**How it showed.** `TestAFolderThatVanishesIsNotBegunAgain` failed once on a busy machine. It had moved the folder away, and could not move it back, since the archiver had made another in its place.

**Who found it.** That test, in CI.

**Cause.** A write checked that the store's folder was there, and then made whatever folders the object needed, the store's own among them. A move did the same.
The new folder had no manifest, so the archiver raised its alarm. But the object of that write lay outside the archive, and a folder that was moved back with `mv` would have ended up inside the new one.

**Fix.** Only the manifest may make the store's folder. Every other write makes folders below it alone, so no check is needed.

**Test.** `TestAFolderThatGoesDuringAWriteIsNotMadeAgain` moves the folder away during 200 writes. It failed in ten of ten runs without the fix. The test that found the bug is unchanged.

**Cost.** None.

**Attack.** A second tester read the change, and found no fault: the folder's path is made absolute and clean, so it is recognised however it was typed. Real archivers began new folders, one named with a trailing slash, and carried on in a copy that was swapped in.
