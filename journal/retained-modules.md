# Keeping every module

**The problem.** The audit's 300 upgrades, of 2.23 MiB each, failed its check that costs stay level. Memory rose by 2.4 times each module, since modules lay on
the Go heap and the collector keeps headroom in proportion. And every snapshot compressed every module again, so that in the end replicas did little else.

## Options

- **Pack at activation.** That would put a compressor in the way of commands.
- **A file for each module, beside the snapshots.** Snapshots would stop growing. But a backup or a transfer would no longer be one file that stands alone.
- **Pack in the first snapshot that meets a module,** on that snapshot's goroutine. We built this one.

The packed bytes (Zstandard) lie in mapped memory, and later snapshots copy them. The plain ones stay only for what a command may soon need: staged modules,
the last two versions, and a migration's. Others are unpacked on demand. The digest holds the hash of the plain bytes, as before, so replicas need not agree on a compressor.
A module is unpacked and checked once before its plain bytes go, and the packed form has a hash of its own, which each snapshot checks.
A test showed why: one changed byte of a frame unpacked to the same module.

## Figures

`go run ./internal/proof/audit -seed 300 -upgrades 300 -rate 500 -accounts 5000`, on eight cores of a shared machine. It checked 345,464 commands, and found no violation.

| After so many upgrades | 60 | 120 | 180 | 240 | 300 |
|---|--:|--:|--:|--:|--:|
| Memory, MiB | 587 | 678 | 778 | 850 | 935 |
| Disk, MiB | 111 | 222 | 331 | 441 | 557 |
| p50, ms | 7.3 | 9.4 | 5.7 | 5.0 | 5.1 |
| p99, ms | 109 | 135 | 74 | 69 | 71 |

From 60 to 300, memory rose by 348 MiB, for 536 MiB of modules. Before, it rose from 528 to 1,732 MiB. That run's machine was starved, so its waits do not compare.

**What still grows.** A packed module is about 0.63 MiB, and memory rises by 1.45 MiB an upgrade. We have not traced the rest. Most of the disk is the log, which still holds
the staged chunks. A snapshot still writes every packed module: 199 MB in 3.6 s at version 301, where before it took 9 to 14 s at version 230.
