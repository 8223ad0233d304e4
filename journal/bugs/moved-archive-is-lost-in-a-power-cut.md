# A power cut destroyed an archive that had just been moved

**Found by** an independent test of the core, by a model.

**How it showed.** An archiver said `ready` on a folder that `mv` had just brought from another volume. After a power cut, its manifest and its only snapshot were empty.

**Cause.** The store synced only what it wrote itself. [The same mistake in `serve`](a-copied-folder-is-not-synced.md) had been fixed only there, only for some subfolders, and with a mere warning if a sync failed.

**Fix.** An archiver adopts its folder before it claims anything, and again if the folder has been away. So does every replica, under `dev` too, and whatever loads the authority. A sync that fails is an error. See [durable files](../durable-files.md).

**Test.** `TestAPowerCutAfterACommandTakesNoneOfItsFiles`.

**Cost.** A start waits until a fresh copy has reached the disk.
