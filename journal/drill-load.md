# What the drill's own load costs

**The problem.** The drill and its proxies took 5 to 7 of 32 cores at 60,000 commands a second, and ran late with 2,500 clients. A national carrier's surge is 600,000 a second,
and the drill should offer that on 12 cores: 20 µs a command. One process took 42 µs, at 200,000 a second.

**Every figure here is from a machine that other work kept at a load average of 20 to 50,** in runs of 3 to 6 s. Trust the processor time more than the lag. We did not get an idle machine.

**The roofline.** A client that sends 240 commands a second seldom has two to send together, so each costs a write, a read, a read that finds nothing, and two TLS records.
The kernel took 38 to 43%, and on loopback a write also pays for the receiver's TCP. The scheduler took 13 to 19%, and the drill's own drawing and pacing about 4%. The rest is the client, with a flat profile.
So real clients on real sockets cannot get much below 10 µs a message. Only fewer messages help, and the replica asks for that with its gap.

## Processes and threads

We guessed that single-threaded processes would halve the cost, since nothing wakes another core and a few hundred clients stay in one cache. One such process did take 25 µs a command.
Twelve of them together took 37, against 42. With seven voters, 1,000 clients and 60,000 commands a second:

| Load processes | Cores for the load | Lag at p99 |
|---|--:|--:|
| One of 10 threads, as before | 3.4 | 3.8 ms |
| Six of one thread (9be56019) | 2.9 to 3.4, in six runs | 11 to 72 ms |
| Twelve of one thread | 3.9 | 7.4 ms |
| **Three of four threads** | 3.1 to 3.4, in four runs | 5.1 to 15 ms |

**One thread lost.** It saves little, and whenever its core is taken, all of its clients stand still. We kept the processes, with four threads each, although they gain next to nothing here.
They are the load processes of separate machines, so there is one path and not two. Each has its own limit on files, and the checker's heap is apart from theirs. They also read the final accounts.

We had once rejected several processes because their times could not be compared exactly. They can: each finds how Go's clock lies against the machine's monotonic one, by the narrowest of a hundred bracketed readings.

Huge pages for the whole heap took one process from 0.57 and 0.53 cores to 0.48 and 0.45, at 15,000 commands a second. But the first touch of a huge page is a stall.
So only the clients' part of the heap has them, and it is touched before the load. We did not measure that form by itself.

## The proxies

Two fifths of their time went to Go's scheduler. Between replicas there are few connections, so each pair of sites now has a process of one thread. Clients' links keep several.

| At 60,000 commands a second | Cores |
|---|--:|
| One process of five threads | 1.23, 1.10 |
| One thread for each pair of sites | 0.91 |
| And system calls that do not wake the runtime's monitor, with a timer that is never read | 0.55 to 0.64, and once 0.43 |

## 600,000 a second

Against one voter on 16 cores, sixteen single-threaded processes offered 600,000 commands a second from 2,500 clients on 8.9 cores, 6 ms late at p99, and every answer was checked.
The final form, confined to 12 cores, took 6.1 and was 46 ms late. In both the replica was behind, and so asked for fewer and larger messages. **We have not shown that this rate is offered on time.**
