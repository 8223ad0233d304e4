# Damage at the end of the log

## The problem

An independent check cut off three voters, kept writing, and cut the power to all seven. It flipped one bit in the last 20 kB of an up-to-date voter's
write-ahead file, started that voter with the three laggards, and ran `vouch`. Nothing reported damage, and 277 indexes were answered twice.
`damage.txtar` reproduced it at the first try: about 200 commands had been answered, and the cluster came back at index 181.

We had [seen this](log-store.md) in 14 of 828 damaged disks, and guessed that it was harmless, since no disk is trusted at a start. But `vouch` is the one place
where a disk is trusted, and the operator was told nothing. We had also guessed that Pebble misses only damage to the last record. It looks for later records
only from the next 32 KiB block on, so it takes any damage in the last block for a torn write, however many synced records follow.

## The options

| Option | Verdict |
|---|---|
| Sync a count of saves after each save | Exact, but a second sync, of about 0.4 ms, would precede every answer. Not built |
| Call every disk that was not closed cleanly "in doubt" | Free, but `--accept-loss` would be needed after every power cut, and would soon mean nothing |
| Read the end of the write-ahead file ourselves | Free while running. It cannot see a file that was cut or zeroed between two records |
| Write the count after each save, and sync it in the background | One write of 24 bytes in each save. After a power cut it trails by up to 100 ms, which under load is more than the last 20 kB |

We use the last two together, since each covers what the other misses.

- Each save is synced before the next begins. So a sound record after an unreadable one proves damage, and so does a log with fewer saves than the count, which we call the *mark*.
- The remains of one last record, with neither proof, are *in doubt*. Such a voter still counts in a restart of all seven, or an ordinary power cut would need an operator.
- The mark names the machine's boot. If the machine has stayed up, the mark is exact, and a write that a kill tore raises no doubt.
  The fault build loses unsynced writes at a kill, so it never makes that claim.
- Opening Pebble deletes the evidence, so the doubt goes to a file of its own first. It ends with the save that proves the voter.

A log that has lost only its end keeps the rest, and counts as blank. Setting it aside whole, as for other damage, was simpler, but an operator who accepted the loss
would then have lost everything since the snapshot. Pebble refuses a log whose damage it does notice, so we first copy the file aside and cut it back to its sound part.
For the same reason, a voter that is vouched for with a log short of its own snapshot starts its log again from that snapshot.

At first `--accept-loss` vouched for every damaged disk. In `damaged-logs.txtar` two voters that knew little then elected each other, past a third that knew more, and lost
indexes that had not been named. Now it takes only as many doubtful disks as make a bare majority, the fullest first, so that the longest log wins.

Storage knows batches, and operators know the indexes of commands. The status translates by what the replica has executed, and counts from the last saved commit index,
since a lost write may have replaced uncommitted batches. It gives no upper bound, because the disk cannot know one.

## Results

`TestHarmToTheLogsEndIsNeverSilent` harms the newest file at 158 places. With an up-to-date mark, all 790 cases are reported as damaged. With a mark that knows nothing:

| Harm | Damaged | In doubt | Unnoticed |
|---|---|---|---|
| A flipped bit | 134 | 24 | 0 |
| A zeroed sector | 133 | 25 | 0 |
| Zeros from a sector to the end | 5 | 150 | 3, from a sector that begins exactly between two records |
| Zeros from any byte to the end | 5 | 150 | 3, each exactly between two records |
| Cut short | 5 | 150 | 3, each exactly between two records |

Of 1,300 power cuts, one before every change to the disk, none was taken for damage. 476 left a doubt, as most of those cuts fall in mid-write. Of 300 between saves, none did.

With seven real processes at 5,000 top-ups a second, we repeated the original check five times, flipping a bit at a random place in the last 20 kB. Each time the disk was reported as damaged
and `vouch` refused. Once the others returned, the balances matched every one of about 30,000 answers. In a control run with no flipped bit, `vouch --yes` went through.

`BenchmarkSave` cannot tell the mark's cost from noise. These are three alternating runs of 3,000 saves, on a machine with a load average of up to 45:

| Median save, ms | Before | With the mark |
|---|---|---|
| 4 KiB | 0.37, 0.64, 0.42 | 0.46, 0.48, 0.38 |
| 40 KiB | 0.31, 0.51, 0.36 | 0.40, 0.44, 0.35 |

## Two bugs in reading Pebble's files

**Every new or wiped disk opened in doubt.** Pebble creates a store in its oldest format and then upgrades it, so its very first write-ahead file has shorter headers, which we took for a torn write.
No test saw it, because each made a save first, and the doubt ends as soon as a replica has caught up. We noticed the warning on the first line of all seven logs of a drill.
Creating a log now flushes once, which begins a file in the present format. `TestANewDiskIsNotInDoubt` fails without that.

**Under the race detector, damage near the end cost the whole log.** We feared that the report of damage was lost, and then suspected timing. It was neither: the doubt was recorded, and it failed every time.
Pebble's file interface allows a write to change the bytes that it is given, and in a race build its in-memory files do so on purpose. Keeping a copy of the damaged file thus spoiled the bytes from which
we then wrote the sound part. Real files do not do that. Our writes now pass a copy.

## Can the mark's lag lose an answer?

Saves of the last 100 ms before a power cut leave no trace if they vanish whole. The disk is then exactly an old copy of itself, and reports no doubt.

- **Without an operator, not while three disks or fewer do it.** No disk is believed after a restart, whether or not it reports a doubt, and an answered command is on four.
  In `last-saves-vanish.txt` three of the four holders lose the save, and the cluster waits for the fourth. Four such disks are beyond the promise, as any four old disks are.
- **With `vouch`, yes.** If the only holder within reach is such a disk, `vouch` does not ask for `--accept-loss`. The loss still gets a new history, and a holder that returns lists it or halts.

We chose not to close that gap. A second sync before every answer would make the mark exact, and cost about 0.4 ms a save. But in the table above the gap needs harm that begins exactly between two records,
and the likely cause of that is a disk that acknowledges syncs it has not done. Such a disk would drop the mark's write too. The guarantees and the help of `vouch` now state the limit.

We looked again for a cheap way to close it, and found none:

| Idea | Why not |
|---|---|
| Sync the mark before each answer | Measured this time, in three alternating runs of 3,000 saves of 40 KiB on a busy machine. The median save went from 0.54 and 0.49 ms to 0.73 and 1.01 ms. The third pair was swamped by other load, and went from 1.78 to 1.34. It doubles the syncs, so on a slow disk that the majority needs it doubles every wait |
| Sync the mark side by side with the log | An ordinary power cut could then leave the mark one save ahead. That looks just like a lost save, so undamaged disks would need `--accept-loss` |
| Have `vouch` compare the disks that are there | In the case that loses an answer, the other disks never had that save. They look exactly as they would after an earlier power cut |
| Have each disk report that it was not stopped cleanly | After a power cut every disk would, and that is when `vouch` is used. It would tell the operator nothing about any one disk |

So `vouch` itself now states this risk before it asks its question, where before only its help did.

## What is left

- We now parse Pebble's write-ahead format. The tests above fail if it changes.
- A caller could put bytes that look like a record in a command, and a reused file could later show them past its end. That was worse than we thought, and [is mended](bugs/caller-forges-log-records.md).

## Snapshots are discarded only on proof

A replica used to discard any snapshot that it failed to load, and storage took `EIO` for damage. So a binary that was too old, or a disk that failed one read,
threw away a sound file, and could do so on every voter at once. Now only a failed checksum or a missing file is damage, for the log too. Otherwise the replica halts,
or refuses to start, and keeps the file. A digest that differs under sound checksums halts it as well, since another binary may compute digests differently.
Keeping such a file had a side effect, which `kept-snapshot.txtar` found: a peer copied it, and halted too. So a voter now offers no snapshot that it is still loading, or failed to load.
The price is that a sector which stays unreadable now needs an operator.
