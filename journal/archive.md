# The archive, and exports

## The problem

A restore lost everything since the last backup, nothing led back across a bad change of layout, and there was no way to list the records.
A new user named this as the first reason not to adopt Rulebook.

The targets are for 30 million accounts at 60,000 commands a second, on machines with 120 MB/s of network and 24 GB of disk: the voters are not slowed, the archive
is under 2 s behind, a destroyed cluster serves again within 15 minutes, and a compressed export takes under 5. A snapshot of that size is about 8.5 GB,
so it fills a machine's link for 70 s. That one figure decided most of the design. Except where a row has measurements, the options were weighed on paper.

## Who makes the snapshots

| Option | Verdict |
|---|---|
| Copy a voter's snapshot every ten minutes | Rejected. The archiver needs no memory, but each copy takes a voter's link for over a minute. Nothing would show that the log leads from one snapshot to the next until the day of a restore |
| Make the archiver an observer | Rejected. It would have the log and a state for free. But an observer skips ahead by snapshot whenever that is quicker, which is exactly what an archive must not do. It would also need a peer port, a replica's key and a second copy of the log on its own disk |
| A client that ships the log, and replays it from the store | Chosen. The voters send only the log. Each snapshot is made from bytes that were read back, and checked against the seals, so the archive is under a restore test all the time |

The price is a machine as large as a replica. Replaying stops while a snapshot is written, since the log can wait in the store. So the state is never held twice, even during a rewrite.
Shipping is a separate goroutine that executes nothing, so neither a snapshot nor a slow replay delays it.

## Two archivers

| Option | Verdict |
|---|---|
| A lease in the store | Rejected. It needs clocks, and a failover waits for it to run out |
| Boundaries that follow from the log alone, such as every 250th batch | Rejected. A quiet cluster may not reach the next boundary for hours |
| Segments named by their first batch | Rejected. Two archivers that begin an archive together, or go on after a gap, start from different batches and build two chains |
| Numbered segments, each created only if absent | Chosen. It is a compare-and-swap on the end of the log. The loser reads the winner's segment, and goes on from there. A missing segment is a missing number |

Retention makes a number free again, so an archiver that was frozen for long could start a chain in the past. After each write it therefore checks that the segment before still exists.
The S3 library drops the condition from an upload in parts, so only segments rely on it. Two snapshots with one name hold the same state, and either may win, but only once it has been read back.
At first a snapshot was uploaded under its final name, so a corrupt upload could replace a sound one, and was then deleted. Now each upload has its own name, and is moved into place after the check.
Keeping the unique names would have spared S3 a copy, but earlier releases would not have recognised them.
A snapshot's name carries its index, time, version and digest. That replaced a manifest for each, and with it the state in which one was written and the other not.

## While the store is down

The first idea was a queue of a gigabyte in the archiver. But that dies with the archiver, and the replicas already keep up to 4 GiB of log for a voter that is catching up.
So the archiver holds one segment, and tells every replica four times a second what the store has. The same report gives every replica the lag, so the alarm does not depend on the archiver being alive.

A gap cannot always be prevented. The archiver then goes on from a new snapshot and names the gap, because an archive that stops for good protects nothing that follows.
It does stop when an override has contradicted it. Two histories in one archive would make every index ambiguous.

## Restoring seven machines

`restore` used to write seven disks in one folder, which at full size is 60 GB on a disk of 24.

| Option | Verdict |
|---|---|
| Hard links to one file | Rejected. A replica cuts an old snapshot away in steps, which would destroy its neighbours' under `dev` |
| Each machine restores from the archive | Rejected. Seven replays must agree on an end, and seven downloads share the store's link |
| One disk gets the state, and the others only a log | Chosen. A replica that has lost its snapshot already copies another's, so this took one condition in `storage.Create` |

By the figures below, a full-size restore should take about nine minutes: 70 s to load, two minutes to replay, 40 s to write, 40 s to load again, and four minutes for three others to copy and load it.
Six copies at once would share the one link for seven minutes. Serving them in turn would cure that, but would change how every replica catches up. So the runbook starts a bare majority first.

To stop just before a version, the replay runs ahead and then uses the machine's undo log. Only execution shows where a version begins, since a schedule or a failed probation starts one without any activation in the log.

## Export

Loading the state and walking it would take a replica's memory, and could not begin until the copy had ended. A snapshot's records are self-contained, so they stream through all cores instead,
and their hashes are summed on the way to recompute the digest. Each core compresses its own lines, since both formats allow parts to follow each other.

| A million accounts, 3.6 million receipts | Processor time | File | Memory |
|---|--:|--:|--:|
| Plain | 14.4 s | 944 MB | 527 MiB |
| zstd, fastest level | 11.7 s | 217 MB | 678 MiB |
| gzip, level 2 | 12.7 s | 240 MB | 568 MiB |

We expected compression to cost the most. It costs less than writing the plain file does. With 92% of two million records still to convert, an export took 10.5 µs of processor time a record.
So 30 million should take 40 s of eight cores, and the replica sets the time: about a minute to write a fresh snapshot, and nearly two to send it at the default 80 MB/s.

## Figures

These are single runs on one machine that other work kept at a load of 30 to 120, with versitygw as the store. They say nothing about the voters' waits.

| Run | Result |
|---|---|
| Seven voters, two million accounts, 60,000 commands a second through a rewrite | The lag was 0.36 s at the median, 0.69 s at p99 and 0.78 s at worst. The archiver used 0.7 cores and 1.4 GB. A snapshot took 280 bytes an account |
| The same run, with all seven and the archiver killed in mid-rewrite | The last 0.56 s were missing. `restore` took 11 s, and all seven served 47 s after the kill. The 1,988,618 accounts without a write in flight matched the model |
| Three voters, a million accounts, and the store down for 200 s at 60,000 a second | It caught up in 19 s, at 700,000 commands a second. The log took 22 bytes a command |
| One voter, ten million accounts, and an archiver started under that load | The lag was at most 0.99 s, while it copied its first snapshot too. It took 4.1 GiB, and the voter 5.1 |
| An export from that cluster, with 91% of the records still to convert, on eight threads | 60 s, 557 MiB of memory, and 2.05 GB of zstd. Three times that is three minutes |
| A restore from its archive, replaying most of the opening, the rewrite and 14 million commands | 59 s, and 4.1 GiB |
| `verify` of the 16 million commands of the three voters, on eight threads | 43 s, which is 370,000 a second |
| `feed --archive`, to a pipe | 166,000 lines a second |

## What went wrong on the way

- **One slow reply could have made a gap.** If the only replica that still had the log missed a deadline, the archiver moved to another, found the log gone, and skipped ahead for good.
  A replica that has served within the last minute, and had that log, is now waited for. Reading the code found this, and `TestAReplicaThatFailsForAMomentMakesNoGap` holds it.
- **A folder that was unmounted would have been begun again** on the disk beneath it, with the archiver reporting progress and the replicas dropping their log.
  Now only the manifest may create the folder, and a missing manifest counts as a store that is down.
- **A second archiver under load might never say that it was ready,** since that waited for a segment of its own, and the loser of one race starts the next late.
- **The outage of 200 s did not test what it was meant to.** We had reckoned on 40 bytes a command. At 22, that log fitted in the 320 MiB that replicas keep anyway.
  The story `log-waits-for-the-archive` tests the holding instead, and fails without it.

## What is left

- The archive is not encrypted, and has not met Amazon's own S3.
- Segments are never merged. A busy week is 1.2 million objects, and a restore reads only those after its snapshot.
- A quiet cluster's archive refuses `--until-time` for [up to five minutes](bugs/quiet-archive-refuses-a-time.md) after that time.
- If a `resolve` contradicts results that had been released, a replay across it disagrees with a later seal. It then fails and says so, and the archiver goes on from a new snapshot. No test covers that.
