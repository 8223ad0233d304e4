# A restore to an index gave a state that the cluster never had

**How it showed.** After a `resolve` for another host's results, `export --until-index` of the disputed command succeeded, with this host's results.

**Who found it.** An independent review of release 1.1.0.

**Cause.** A batch's seal is in a later batch, and the replay stopped at its bound.

**Fix.** `State.Advance` finds the first seal that covers the bound, in a later batch or a segment's header. The replay runs on to it, checks it, rewinds, and runs up to the bound again. That holds for a bound within a batch, and for one at a snapshot that the archiver computed. With no such seal, or one beyond what this binary can run, the command warns that its last commands are unchecked. The archive's feed holds each part back until a seal has confirmed it.

**Test.** `until-is-checked.txtar` and `TestAnArchiveClaimsOnlyWhatReplays` failed without the fix. The script's `resolve` now accepts the loss, as it must with a voter missing.
The first reproduction now needs `--accept-loss` on its `resolve`, and passes with only that change.

**Cost.** A few batches are run three times. A right state is refused if the difference lies between it and its first seal.

**Attack.** An independent reviewer exported about 140 indexes of a real archive, some of them on either side of a scheduled upgrade and of a migration, and the states before both versions. Each was the same as release 1.1.0 gave, which does not run ahead and come back. Nothing was found.
