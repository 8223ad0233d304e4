# A replica's feed and status kept a result that a `resolve` had replaced

**How it showed.** One replica alone had released a result, and was away while `resolve --accept-loss` chose another. It returned and copied the chosen state. Its feed then gave the replaced write under the new history's name.
Its status also paired that name with the old digest, and afterwards said that its peers' digests differed.

**Who found it.** An independent tester, on real processes.

**Cause.** Three things outlived the results that they came from. The feed's window saw no hole if a snapshot ended with the last command that it had released, though the snapshot was of a later batch.
The list of recent digests kept the old one, which was found first. And the status named the history that the log followed, beside a digest from before it.

**Fix.** A state from a later batch than the replica has released empties the window and that list. The feed that a clean stop saves follows the same rule, when it is written and when it is taken over.
A status has no digest, and does not say `serving`, until the replica has released something in the history that it names. Observers run the same code, and were not tested apart.
By reading, a rehearsal's past calls, the receipts and an observer's seals were already dropped.

**Test.** `TestAReplicaForgetsAResultThatAResolveReplaced` failed in each of the three ways before its fix, and `TestABequestIsWholeOrUnused` fails without the window's.
We rebuilt the feed's case on three real processes. With the old comparison in the window, the replica gave the write in five runs of five that reached the case. With the fix it answered `gone`, in the one run that did. That script depends on timing, and was not kept.

**Cost.** An idle replica that copies a snapshot now loses its window too, as `feed.md` always said. After an override, `rulebook_digest_index` is 0 until the replica has caught up. No format changed.

**Not changed.** Until then, the status still gives the index and the counts of records that the replica last released.

**Attack.** An independent tester rebuilt the case on real processes, with an observer as well, by freezing both before the answer's seal was logged. Before the fix, voter and observer still gave the write (one run). With it both answered `gone` (two runs), and the chosen voter kept its feed.
On a quiet cluster with two observers, no feed grew shorter in a roll from the previous commit, in later rolls, or in a clean stop of all. After a `vouch` and after a restore, every voter and observer served and showed a digest with no further write, also after a restart, and `status --wait` ended.
The new tests passed five runs of five under the race detector. Nothing was tried under load.
One flaw is from reading: below index 10,000, the console would say "differs" of a learner or a fed observer for as long as that has no digest.
It now says "not compared". A second reviewer read that remedy, and found it sound: every status has the field, and the voter that a follower is compared with serves, and so has a digest. It has no test, and that reviewer did not open it in a browser.
