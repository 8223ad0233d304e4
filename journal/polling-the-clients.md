# Polling the sockets

## The problem

Seven replicas took 14 cores for 60,000 commands a second, from 1,000 clients. A profile put 18 of a command's 29 µs outside the state machine.
Nearly every command travels alone. Go's runtime wakes a thread to read it, and another to write its answer.

Neither needs a wake of its own: a call cannot leave before the next parcel, and answers come a batch at a time.
We wanted 0.55 times the cores from all changes together, with no longer waits. **We built three pollers, and kept none.** Two saved 15 to 17% and lengthened every wait. The other saved about 3%.

## What all had

**A poller read the framed connections in rounds,** from an epoll set of its own. While calls came faster than parcels left, it rested until the next parcel was due, or at the leader the next batch.
Otherwise the first byte began a round, so a lone call waited for nothing. The loop's alarm was a timer of the kernel.

**Readers and writers were coroutines,** and kept their blocking code. A round ran the readers, and whoever took a turn of the loop then ran the writers that it had given answers to.
A coroutine left for its own goroutine before any other wait or long work, so the callers' shares and time slices held. A spool lay beneath TLS, which may write as it reads.

## The runs

All are of seven voters at 60,000 commands a second, with 300,000 accounts and no upgrade, on a separate quiet machine of 32 cores. The variants took turns.

**The first poller also read the voters' links** (4b62e2dd, "Read clients and voters in the rounds of one poller"). These runs took 15 s, and were made before it was rebased.

| | All replicas' cores | p50, ms | p99, ms |
|---|--:|--:|--:|
| Before (ac087f2e) | 14.5, 13.9, 14.0 | 16.6, 16.2, 15.9 | 30.5, 28.8, 28.4 |
| Clients and voters in the same rounds | 12.3, 11.7, 12.0 | 18.0, 17.2, 17.3 | 32.9, 29.7, 30.1 |
| And voters read at most every 0.5 ms | 12.2, 11.6, 12.0 | 18.0, 17.6, 17.8 | 30.8, 30.5, 30.6 |
| And at most every 1 ms | 11.7, 11.2, 11.1 | 19.3, 18.6, 18.5 | 32.9, 31.3, 31.4 |

We believe that the added millisecond had three causes, which we did not measure apart. A packet queued behind the clients' system calls. One goroutine wrote all of a batch's answers. And each gap between parcels or batches grew by the time that the reading took.

**The second read only clients,** and shared them among goroutines, twelve to each (442cd97b). These runs took 10 s. In the first of each of the first two rows, the host took away about a core.

| | All replicas' cores | p50, ms | p99, ms |
|---|--:|--:|--:|
| Before (fc16cbaa) | 13.8, 12.5, 12.8 | 19.8, 16.8, 16.8 | 44.0, 29.8, 29.4 |
| Clients alone | 13.1, 12.3, 12.4 | 19.3, 17.0, 17.0 | 36.0, 29.4, 29.6 |
| With 32 to a goroutine | 12.7, 12.7, 11.9 | 17.6, 17.4, 17.1 | 30.4, 30.1, 29.8 |

We also ran the second on cores that other work crowded, at 18,000 to 30,000 commands a second. Those runs are very noisy. Each pair is the p50 in ms, before and with the poller.

| Voters | Pairs |
|---|---|
| Three | 212/244, 107/159, 34/94, 35/343, 32/117, 26/106, 26/27, 16/20, 18.2/18.0, 21/30, 20.5/20.7, 20/23, 17/20 |
| Seven | 265/147, 36/33, 42/37, 74/42 |

With three it was worse in twelve pairs of thirteen. We suspect that all of a replica's callers wait whenever the one polling thread does, but did not trace it.

**The third was the first again, but looked at the voters' links between every three clients,** and read the leader's clients 0.3 ms ahead of its batch (36e1ba35). It is a sketch, which only drills have run.
These runs took 10 s. The host disturbed the first and the last of the first row, so compare the waits with its middle run, and with the quiet runs above.

| | All replicas' cores | p50, ms | p99, ms |
|---|--:|--:|--:|
| Before (fc16cbaa) | 13.6, 12.4, 13.0 | 17.3, 16.6, 17.7 | 34.2, 29.1, 31.4 |
| Clients and voters, interleaved | 10.5, 10.7, 10.9 | 17.3, 17.4, 17.5 | 30.2, 30.3, 31.0 |
| And answers shared, ten to a goroutine | 11.2, 11.2, 11.0 | 17.3, 17.3, 17.3 | 30.1, 30.1, 29.8 |
| Voters alone | 13.3, 13.2, 12.9 | 16.6, 16.6, 16.5 | 29.1, 28.9, 29.1 |

So polling either kind of connection alone saves next to nothing. Polling both saves 14 to 17%, for 0.6 to 0.9 ms. We ran none of these three variants during a rewrite, where spare cores might repay that. [A later trial](beats-and-gaps.md#the-poller-at-twice-the-rate) did, and found no gain.

## Why none stayed

The waits come first, so the first and the third lost. The second took about 750 lines, and a rule that a stream's code must say so before it waits, for a gain hardly outside the noise.

One small part stayed: a parcel that leaves a little late no longer puts off the next. We did not measure that by itself.

## Wrong guesses

- **That the number of wakes is the cost.** The clients cause about two thirds of them, by our count, and the voters' packets the rest. Yet the gain came only when one thread read both.
  We suspect that one thread which does everything keeps the loop's state in one core's cache, and that packets which queue share a turn.
- **That a client's system call takes a few microseconds.** On a virtual machine a write takes about 20, since it also delivers the packet and wakes the reader. Seventeen in a row are a visible part of a wait.
- **That the log, the reports or allocation hold an easy gain.** In a profile of seven voters at 30,000 a second, saving the log took 3%, and parsing reports 1%. The rest of the loop's time is spread thinly.
