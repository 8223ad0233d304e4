# An archive's feed gave a replaced result under the new history's name

**How it showed.** An independent tester attacked [a neighbouring fix](kafka-sends-a-result-that-resolve-replaced.md), with the fault build as a host that miscomputes. A lossy `vouch` forgot an archived answer, `resolve --accept-loss` chose that host's result, and the archiver went on into the new history.
`rulebook kafka --archive` sent the old result under the new name, and only then failed. `feed --archive --history NEW --until N` printed it, and succeeded.

**Cause.** An archive that leads into a history was taken to have that history's results, though it only has its batches. Writes went out once any seal covered them, and the old history's did.

**Fix.** Before anything goes out under a later history's name, a replay must come to a hash that a replica of that history gave the archiver. It covers all earlier results.
That replay begins at the last snapshot that follows from the stretch and precedes the history, and its state is freed before the feed's is loaded.

**What we rejected.** Holding the writes until such a seal, which takes memory without bound. Trusting the seals within batches, which may be the old history's.

**Test.** `TestALaterHistoryNamesOnlyResultsThatItHasSealed`, which fails without the fix. The tester's case now ends in the refusal, with nothing sent. If `resolve` chooses the sound host, every write is delivered.

**Cost.** A read across an override loads one more snapshot, and replays from there into the new history. It is refused if a gap or damage lies on that way, or if the results differ anywhere on it, even after `--until`. The old history's name still gives that stretch.
Until the archiver has once caught up with the new history, `feed` is refused, and the exporter waits.

**Attack.** An independent tester vouched between spells of steady load, with the archiver left running. `feed --archive` gave every write under the new name, also beside `--keep 8s` where the archive reached back, and without that flag the exporter delivered all 6,124. The two `across-an-override` scripts passed eight times each, six of them under random pauses.
No wrong result got out. One lead comes from reading, and the tries to bring it about failed: an idle archiver keeps the old history's seal in its empty draft. If it then saves that draft in the new history before it has caught up, the old seal passes for the new history's. [That is fixed](old-seal-passes-for-a-new-historys.md).
