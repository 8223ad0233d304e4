# Three bad replies in a row ended the archiver or the exporter

**Found by** the author of the checks on a store's replies, and widened by an independent test, by a model.

**How it showed.** A store gave a wrong body for some objects, and a right one for the manifest.

| Object | Result |
|---|---|
| The last segment | The archiver exited |
| A segment or a snapshot that the exporter needed | The exporter exited |
| The segments after the last | The search for the log's end counted each as damaged but present. It ran for as long as the fault did, and then called a segment missing that had never been there |
| A signature, as a gateway's error in JSON | One such reply was a signature that does not hold, so the snapshot "may be forged" |

**Cause.** Three tries were taken to tell damage from a passing fault. No number can, since a fault may last longer. Nor can an ETag, which a server keeps for a file that has rotted.

**Fix.** Damage ends no service. The archiver raises an alarm and the exporter logs it, and both go on once the object reads well, or an operator has put it back. A missing segment and a gap still stop the exporter.
A segment that no listing shows moves the log's end only if it is sound. An illegible signature is damage, and is read three times.

**What is left.** A restore or a `verify` still calls such an object damaged, and fails. An exporter that must cross an override in the archive can still take a bad last segment for the other history, and stop.

**Tests.** `TestAnArchiverOutlastsBadBodiesForItsLastSegment`, `TestARunOfBadBodiesIsNeverTakenForALastingFlaw` and `kafka-outlasts-bad-bodies.txtar`.
