# Disks and memory that run short

## The problem

An independent check grew a state until a second snapshot no longer fitted. The log then filled every disk, all voters halted together, and most could not start. A voter whose disk was full for a moment stayed halted.
We ran three voters on tmpfs volumes of 200 MiB. Release 1.2.0 took 2 million accounts while every snapshot failed, each after filling the volume. Killed on a full volume, none started, because opening the log writes a table.

## What was built

A replica measures its disk, and `status.Disk` turns that into every threshold. [The runbook](../docs/monitoring.md#a-disk-that-runs-short) lists the steps.

**Refusing growth.** Only the state machine knows which calls add bytes. We weighed three ways, and built the last.

| Way | Why not, or why |
|---|---|
| Refuse writes at the front door, as for memory | It stops charges and deletes too. It remains as the last step, `disk_full`, where even a read would fill the log |
| The leader lowers the quotas | It needs no level, but loses the operator's numbers. And a charge often lengthens a record by a byte, so one bound would refuse charges with the new accounts |
| A ceiling beside the quotas | It is lifted without an operator, and has a lower bound for new records than for longer ones. It needs level 4 |

For new records the leader goes by the smallest disk, since that keeps every voter alive. It passes over a minority that no refusal could save. For charges it goes by the disks that the majority needs. We did not let a replica delete its only snapshot to write the next: all voters run short together, and a power cut would then lose everything.

**An archive that lags.** At first a short disk dropped its log too, so that charges went on. [A review](reviews/disks.md) reversed that, since nothing can fill a gap. The replica now keeps that log, as 1.2.0 did, and calls get `disk_full` where 1.2.0 filled its disks and halted. The price is that a dead archiver can stop a cluster whose disks lack room for 4 GiB of log.

**Starting.** A reserve of 32 MiB lets a start rewrite the log's end, and then shed log. It is made only once the log is that large, so small clusters pay nothing. With no room at all, the log opens for reading, behind a blown fuse, and the replica starts halted.

**Coming back.** Repeating the failed write would be quicker, but after a failed sync the cache may show bytes that the disk lacks. So the replica restarts inside its process, which copies the log's end into new files, and consults the witness. The price is loading the state again.
`/livez` stays 200 meanwhile. A restart by an orchestrator would not make room, and its back-off would delay the return.

**Memory.** The old guard compared a sum with the smallest voter, logged nothing, and left out a voter that was smaller than the state: the very one that keeps being killed. A replica now reads what is really in use in each group above it, and its peers remember its last word.
The feed's window and the Go heap had floors of 256 and 512 MiB, which alone exceed a small container. They now stop at an eighth and a half of the memory.

## Figures

Three voters and the load shared three cores. 1,500 callers topped up, while ten added accounts.

| Volume | Top-ups a second | Refused in 33 s | Longest wait | Snapshot at the end |
|---|--:|--:|--:|--:|
| 300 MiB | 82,000 to 120,000 | Only new accounts | 95 ms | 73 MiB |
| 128 MiB | 86,000 to 113,000 | Only new accounts | 407 ms | 21 MiB |

Another file then filled all three volumes. Calls got `disk_full`, and all three voters served within 0.7 s of its removal.
In a profile on the smaller volume, which is measured twenty times a second, all the watching took 0.8% of a voter's processor time. A roomy disk is measured a fortieth as often.

With a made-up control group of 400 MiB, and a script in place of the kernel's killer, the warning came 0.2 to 1.1 s before each of five kills. No real group's limit was tried.

## Wrong guesses

- We counted files by their length. Write-ahead files claim about 20 MiB beyond their ends, so the room seemed to come and go.
- At first only a start could take the reserve. On 128 MiB the log's own files then left no room for a snapshot, and the cluster went in and out of `disk_full`, with waits of 10 s. A snapshot is what frees the log, so it may now take the reserve too.
