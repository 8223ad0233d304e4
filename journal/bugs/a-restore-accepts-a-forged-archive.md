# A restore accepted a forged archive

**Who found it.** Independent tests (a model), in three forms, and a review by reading in three more.

**How it showed.** Someone who could write to the store replaced the archive, and the restored cluster served a balance of 1,000,000 in place of 5. It took any one of these:

- The manual's own command, which gave no credentials.
- Credentials that were mistyped, or lacked a file.
- A folder from before the raise to level 6, while the cluster was gone, or only had no majority.
- The file of one snapshot in place of the archive. `export` still read that unchecked after the first fix, since it opened the file by itself.
- A bound before the raise, which only drew a warning.

**Cause.** The check passed unless it knew a reason to fail. Every "cannot tell" became "check nothing", with a warning. And the question of when signatures began waited for a replica that served, though any replica can answer it.

**Fix.** Credentials that are given are never ignored, and `restore` takes only what is shown to be signed, unless it has `--allow-unsigned`. A reader that nobody can tell when signatures began accepts nothing unsigned.
It asks every replica, believes any that names a moment, and keeps no failed answer. A snapshot's file is known by its name or its header, and is checked beside its signature.

Credentials that lie in the very folder that the restore will make count as none, since scripts set the variable beforehand.

**What is left.** A forged snapshot that an operator has renamed, and whose header names no archive, is byte for byte a backup.

**Cost.** Runbooks must give `--credentials`. Archives from before level 6 need `--allow-unsigned`.

**Tests.** `signed.txtar`, which crosses the readers with unreadable credentials, and `signed-after-a-raise.txtar`.
