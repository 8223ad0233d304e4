# Polling the clients

## The problem

Seven replicas took 14 cores for 60,000 commands a second, from 1,000 clients. A profile put 18 of a command's 29 µs outside the state machine.
Nearly every command travels alone. Go's runtime woke a thread to read it, and another to write its answer, and each wake had one more thread spin for a while.

The least that such a command needs is one read and one write. Neither needs a wake of its own: a call cannot leave before the next parcel, and answers come a batch at a time.
We wanted 0.55 times the cores from all changes together, with no longer waits. **This one gives a small part of that.**

## What we kept

**One poller reads the framed connections, in rounds.** It takes their descriptors away from Go's runtime, and keeps them in an epoll set of its own. While calls come faster than parcels leave, it rests until the next parcel is due, or at the leader the next batch.
Otherwise the first byte begins a round, so a lone call waits for nothing, and an idle poller never runs.

**Readers and writers are coroutines.** They keep their blocking code, which gRPC's streams share. A round runs the readers, and whoever takes a turn of the loop then runs the writers that it gave answers to. Beyond twelve, more goroutines share them.

**A coroutine leaves for its own goroutine before any other wait, and before long work:** a full socket, a full line, a name's debt or spent time slice, a description, or more than 4 KiB or 64 calls.
After half a millisecond a host sends all its remaining guests away too. So an overload or a flood is handled as it was, under the same shares.
TLS writes as it reads, when a peer asks for a new key, and would then wait behind a blocked writer. So the spool that lay beneath the voters' TLS now lies beneath the clients' too.

**The loop's alarm is a timer of the kernel.** Go's timers are up to a millisecond late in a process that gets few packets, which this one now does. A parcel that leaves a little late no longer puts off the next.

A round that is held up, as by a turn that waits for a disk, reads nothing. Calls without a deadline are then refused as they are after a stall, since their age is unknown.

## What was measured

All runs are of seven voters at 60,000 commands a second for 15 s, with 300,000 accounts and no upgrade, on a separate quiet machine of 32 cores. The variants took turns.

| | All replicas' cores | p50, ms | p99, ms |
|---|--:|--:|--:|
| Before (ac087f2e) | 14.5, 13.9, 14.0 | 16.6, 16.2, 15.9 | 30.5, 28.8, 28.4 |
| Clients and voters in the same rounds | 12.3, 11.7, 12.0 | 18.0, 17.2, 17.3 | 32.9, 29.7, 30.1 |
| And voters read at most every 0.5 ms | 12.2, 11.6, 12.0 | 18.0, 17.6, 17.8 | 30.8, 30.5, 30.6 |
| And at most every 1 ms | 11.7, 11.2, 11.1 | 19.3, 18.6, 18.5 | 32.9, 31.3, 31.4 |

## What lost

**Reading the voters' links in the same rounds** (4b62e2dd, "Read clients and voters in the rounds of one poller") added over a millisecond to every wait.
We believe that it had three causes, which we did not measure apart. A packet queued behind the clients' system calls. One goroutine wrote all of a batch's answers. And each gap between parcels or batches grew by the time that the reading took.

**Resting those links** saved nothing at half a millisecond, since a busy poller already finds several packets in a round. At a whole one it saved 6%, and cost another 1.3 ms. The waits come first.

## Wrong guesses

- **That a client's system call takes a few microseconds.** On a virtual machine a write takes about 20, since it also delivers the packet and wakes the reader. Seventeen in a row are a visible part of a wait.
- **That the voters' packets must be on a beat too.** An earlier prototype suggested that, with a fixed beat of a millisecond.
