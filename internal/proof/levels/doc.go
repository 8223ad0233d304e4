// Package levels holds every released format level to what it was when it was released.
//
// For each level, testdata has a folder that the first release of that level wrote:
//
//	disk/         a voter's disk, with a snapshot and the log that follows it
//	last.backup   a snapshot of the state at the end of that log, or near it
//	digests.txt   what each batch of the log led to
//	packets.txt   one of each message between replicas
//	archive/      from level 4 on, an archive of the same cluster, and in feed.jsonl some of its feed
//	repairs/      at level 4, an archive and a backup of another cluster, whose job and migration were repaired half way
//	probation.backup, job.backup
//	              at level 5, snapshots in a probation whose shadow is behind, and in a job that has been repaired
//	probations/, rewrite/
//	              at level 5, the disks of two more clusters, with a backup at each stage of a probation
//	probation.backup, inconclusive.backup
//	              at level 6, snapshots in a probation that will pass, and in one that a single caller has made inconclusive
//	begun/        from level 6 on, the disk and a backup of a cluster that began at that level, with an import, and has had 66 voters
//
// Two things of level 6 are held by other tests. A snapshot gets a lexicon only beyond 16 MiB, so package storage holds that form.
// Real voters seldom withdraw their votes just as a schedule falls due, so package machine holds what happens then.
//
// The commit of release 1.5.0 wrote all of level 6. That of 1.4.0 wrote probations/ and rewrite/. The rest of level 5 is from 13 commits before it, and that release replays it alike.
// The archives of the earlier levels are in cmd/rulebook/testdata/stored.
//
// The tests fail if this binary reads, runs, hashes or writes any of it in another way. The cure is never to
// record a released level again. Make the change part of a new level, as docs/releasing.md says, and record that one:
//
//	go test ./internal/proof/levels -record N
//
// Do that at the release, and raise the constant released. An earlier script needs the source of its own release.
// A level that no release has yet may still change. After each such change, delete its folder, record it again, and commit that:
//
//	rm -r internal/proof/levels/testdata/level-N
//	go test ./internal/proof/levels -record N
//
// Its scripts, level-N.txtar and reading-N.txtar, hold for every recording. A test under the tag long keeps that so.
package levels
