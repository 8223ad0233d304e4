# The drill writes its history to disk, and checks it afterwards

**The problem.** The drill times commands to a millisecond in the same process that must remember them: 22 million in
`rewrite-30m`, and 185 million at 500,000 a second. A history of Go values would be scanned by the collector, whose work
would then show up as the cluster's tail.

**The options.** We built only the last, and rejected the others on paper.

| | |
|---|---|
| Check while the load runs | Needs no history, but the model's 30 million accounts would be in the measuring process, and one late answer holds up the replay |
| Fixed records in memory, with a hash of each reply | Nothing to scan, but a violation could not show the wrong answer, and money could not be summed without the model |
| **Packed records in blocks, in an unnamed file** | 52 to 57 bytes a command, with the whole reply. Blocks are also what other machines send |

Answers arrive nearly in order of index, so there is no external sort. Each block knows its lowest index, and whatever
has been read that is below the next block's lowest is final. The final accounts, at over 300 bytes each, would have been most of
the file, so they are read and checked half a million at a time.

**The load does not depend on who sends it.** Each command is drawn from the seed, its round and its client (265 ns), so 900 machines
send exactly what one process would. The price is that `usage` cannot remember its sessions. One report in ten closes one instead.

**What it can offer.** `BenchmarkOffer` runs 1,000 clients over TLS against the real server, with a backend that answers at once, all in one
process. We measured on 32 cores that other work kept at a load average of 45, so the lags are upper bounds.

| Commands/s | Cores, with the server's | Generator's lag at p99 |
|--:|--:|--:|
| 60,000 | 10.8 and 11.1 | 6.5 and 2.6 ms |
| 60,000, with `GOMAXPROCS=8` | 6.8 | 10 ms |
| 500,000 | 16.9 | 80 ms |

We had expected the cost to follow the rate. It follows the number of messages: at 60 commands a second, a client never has two
to send together. In the profile at 60,000, Go's scheduler takes a quarter and system calls a sixth. Drawing, encoding and handing over
commands takes 7%. So 500,000 a second can be offered and recorded, but we have not shown that one process can time it to a millisecond.
Every result reports the lag, and every wait includes it.
