# After an upgrade by the manual, a sound archive was refused

**Found by** an independent test of [signed archives](../signed-archives.md), by a model. Each way below ended in "is unsigned ... may be forged", for an archive that nobody had touched.

**Thinning.** No replay crosses the raise to level 6 from an unsigned snapshot, so the archiver signs one as soon as it starts. But it keeps only one snapshot for each hour, and that hour already had one of release 1.4.0.
Two snapshots later the signed one was gone. Up to an hour after the raise could then not be restored, no feed could cross it, and `verify` failed until `--keep` had passed.
Thinning now leaves a signed snapshot that follows an unsigned one. It checks the signature, and not only its name, since that of a forgotten authority counts as none.

**A quick raise.** The archiver reported level 6 before it had loaded its snapshot, which takes minutes for a large state. A raise in that time left no signed snapshot before it, with the same result.
It now reports level 5 until it has loaded or saved a signed one. Trusting a load that began before the raise was the other option, but an archiver that is killed meanwhile would still leave the hole.
The first try refused a raise that came just after `ready`, since the replicas show the lowest level of the last second. So the raise looks again after two seconds, before it refuses.

**A rotation that spans the upgrade.** `rotate trust` of 1.4.0 makes an authority that lists none before it. After `rotate retire`, nothing that was signed before the switch could be checked.
`retire` now adds the missing names to the authority's certificate, with the same key. Its short name in `status` then changes once.

**Tests.** `TestThinningLeavesASignedSnapshotBeforeTheRaise`, `TestTheRaiseWaitsForAnArchiversFirstSignedSnapshot` and `TestSignaturesOutlastARotationThatRelease140Began`.
