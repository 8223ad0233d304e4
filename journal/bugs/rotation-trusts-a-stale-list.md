# A rotation took a voter for a learner, by a file that nothing brought up to date

**How it showed.** A voter was cut off, and `voters add` was interrupted as the promotion began. After a rotation, that voter and the newcomer were a majority, and never served.
The documents said to run `rulebook voters --dir prod` first, which failed with "unknown flag".

**Who found it.** An independent tester of how replicas trust their peers, with real processes.

**Cause.** The folder's `cluster.json` still listed the newcomer as a learner, so the rotation [left the promotion out of its certificate](revoked-signer-stops-a-majority.md).

**Fix.** `rulebook voters --dir` now does what the documents say, with the list of a replica that serves. And `rotate retire`, which voids the signed orders, refuses a file that lists a learner.

**Test.** `rotate-with-a-stale-list.txtar` failed without the fix, and the finder's script passes with it.

**Cost.** Beside a true learner, `rotate retire` needs `--force`. It asks no replica, so it cannot notice a copy of the folder that is older than the admission.

**Attack.** Another independent tester read the fix, ran nothing, and found nothing.
