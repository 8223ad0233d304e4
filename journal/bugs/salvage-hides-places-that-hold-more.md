# `salvage` left out places that held more

**How it showed.** An independent tester attacked [the comparison with the archive](salvage-ignores-a-longer-archive.md), and found two ways to lose answered writes.
Given the shorter of two archives, `salvage` saved a balance of 3, and never named the other, which held 1,003.
And its refusal advised restoring an archive with a balance of 12, while a reachable survivor held 1,012. That survivor had lost its log and kept its snapshot, or `--from` had named another.

**Cause.** Each ending chose its own warnings. `--archive` turned off the one about archives for all of them, the refusals had none, and `--from` compared no logs.

**Fix.** Once it has tried a replica, every ending prints one list: each known archive but the one that was given, and each survivor that failed, could not be compared, or reaches further than what is taken. That is the source's disk, or the archive where the advice is to restore it. A survivor reaches as far as the later of its log and its snapshot. A refusal gives the list first, and its own advice only for the case that none holds more.

**Test.** `others.txtar` in `TestSalvageRefusesToDropWhatTheArchiveHolds`, which fails without the fix.

**Cost.** It reads the head of each survivor's snapshot. A status names an archive only by its place. So one that is mounted elsewhere is named although it was read, and an old copy in the original's place passes for the original.

**Attack.** An independent tester reran the four first cases on real processes, and tried a survivor with a damaged snapshot, and three archives with each of them or a wrong place given. Every ending named the place that held more, and none named the archive that it had read.
Observers, S3 and overrides were not tried.
