# After an override, a halted replica gave new readers the lost writes

**How it showed.** A voter that had missed an override returned and halted. `rulebook feed --after 0 --until now` at its site printed 1,000 top-ups that the ledger had lost, and exited with 0. Separately, a reader that resumed without naming a history was never told of an override.

**Who found it.** An independent review of release 1.1.0.

**Cause.** For a request that named no history, a replica took its own, even if it did not serve.

**Fix.** Such a request first orders a ping, so a majority confirms the history. Looking only at whether the replica serves would miss one that has just woken. If an override began that history, an `after` above 0 is refused with `other_history` unless it names its history. Requiring the name always would have broken every `after=I` on clusters where an index is not in doubt. `feed --archive --after N` still takes the archive's history at that index, since an archive holds one chain.

**Test.** `feed-of-lost-history.txtar` and `unnamed-history.txtar` both failed without the fix. The first no longer sleeps after the halt, which is stricter, and its `vouch` accepts the loss. `testFeed` now reads the last index once, since each of its requests takes one.
The first reproduction now needs `--accept-loss` on its `vouch`, and passes with only that change.

**Cost.** A reader that names no history waits for one ping, which takes an index, and cannot begin without a majority. After an override, `--after` needs `--history`. The status gains `overridden`.

**Attack.** An independent reviewer read every reader of the feed in the project, and found four checks that the fix had changed unnoticed. `TestACutOffReplicaGivesARevokedCallerNoRecords` and the audit asked a cut-off replica for the feed with no history, which is now refused to anybody, so they no longer tested the revocation. The audit's `interleave` and `kafka` would have been refused after any override. All four now name the history. By reading, an observer passes on the ping whatever its list of relays.
