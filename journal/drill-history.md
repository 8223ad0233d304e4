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

## Checking on every core

Checking a full-size run took 5 to 9 minutes, mostly on one core, while ten machines waited.

| Option for the replay | |
|---|---|
| One model for each core, by account | A transfer stops two cores until they meet, half a million times in a run. Rejected on paper |
| Check during the load | The checker also times migrations and faults, and its collector would pause that. Rejected on paper |
| **One model, and batches dealt into lanes** | Accounts that a batch's transfers join share a lane. The only wait is at the end of each 32,768 commands |

The checks of order and of doubt stay on one thread, where they are cheap. The final accounts are read from the start, and wait on disk for the replay.

We measured with 30 million accounts, 50.4 million commands on cold keys, one replica of commit 6f13989, and a checker limited to 8 threads and 24 GiB.
Other work kept the 32 cores at a load average of 35 to 115, so these times are high, and there is one run of each.

| | Reading back and checking |
|---|--:|
| Lanes, and reading ahead | 194 s |
| Also a parallel first scan, less collecting, and freeing each account once it is checked | 136 s, and at most 784 s of processor time |

Both runs overloaded their starved replica, and the drill rightly failed them for unanswered commands. No answer or account differed.

We had expected the model to dominate. In the first run, the collector took about a third of the time, since it marks 11 GB of small objects, and counting each account's commands on one
thread took 10 s in cache misses. What remains is the cluster's: it answered 300,000 reads a second at best, so reading takes 100 s whatever the checker does.
Opening the accounts took 80 s, with the checker nearly idle. A method that reads many accounts at once would help, but Lanterna has no need of one.

Reading early caused one bug. Reads count towards a version's probation, so it could end between two replicas' lists of versions, which then differed. The lists are now compared first.

## Reading the accounts through every load machine

On separate machines the check still took 132 to 175 s. The answers were done in 40 to 60 s, and the rest was reading 30 million accounts back:
about 12 GB through the one checker's link of 120 MB/s. So the load processes, which were idle by then, now read a third each, and send the replies compressed.
That still took 114 to 191 s.

## Summaries in place of accounts

A profile with 6 million accounts showed no single culprit. Each account cost the replica 7 µs, its reader 8 µs and the checker 11 µs.
By arithmetic, three limits then lay close together at full size. The compressed accounts needed about a minute of the checker's link. Decoding and comparing them took its cores about 40 s,
and could start only after the 40 to 60 s of the replay. And the cluster needs a minute to answer 30 million reads.

We had rejected sending a hash, because it could not show what differed. But the checker can read that one account again. So a reader now decodes each account and sends its money
with a 128-bit hash of every field, about 90 bytes with the record around it, and the checker hashes the model's account in the same way. That removes the first limit and about half of the second.
The readers also had equal parts, so the slowest machine set the pace. They now take short stretches as their answers come, and keep twice as many reads under way.

On one set of separate machines, a run of 11.4 million commands then took 90 s to check, where it had taken 131 s. Reading the accounts fell from 120 s to 54, and took 41 s on another set.
**We expected the cluster to be the limit next, and it is the checker's processors:** 40 s for the answers, and then 50 s to work out and hash 30 million accounts.
Other runs took 68 to 95 s. The checker's profile is flat. The model takes 38%, hashing 11%, reading the history 15% and the collector 12%.

## A hundred million accounts

The model took 16 bytes for each account and 425 more for each that had been written. That is over 20 GB for `national.json`, all of it small objects for the collector to mark.

| Option | |
|---|---|
| Model one class of accounts in sixteen | It checks a sixteenth of the answers, and bends the traffic to keep transfers within a class. Rejected on paper |
| **Store what differs from the seed,** in one buffer for 32 accounts | 26 bytes an account, or 2.6 GB, after all 76.5 million commands and a rewrite (`BenchmarkModel`) |

Packing by hand could forget a field. So the model unpacks whatever it packs, and keeps the whole account unless the two are equal. That also covers, with no code of their own, accounts with Diameter sessions, which stay large.
Accounts are now opened in the model on every core, and the history is sorted on several.

On one machine too, the load processes now read the final accounts, as summaries. That alone took a check of 4 million accounts on 12 cores from 14.8 s to 8.1.
With the packed model, 10 million accounts and 3.6 million commands took 12.9 s on 16 busy cores, so we expect two to three minutes at full size. We have not run that.
The checker and the readers together take about 12 µs an account, with a flat profile, and the accounts came back at 870,000 a second.
Hashing the reply's bytes would spare the readers a sixth of all that. But the checker would have to encode the model's account with the product's own codec, so we left it.

Opening is the cluster's work. One voter on 16 cores opened 3 million accounts in 1.9 s with 512 commands in flight, and in 2.4 s with 4,096, so the window stays.
