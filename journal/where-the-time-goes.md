# Where the time goes, at full size

## The question

One machine cannot hold seven voters of 30 million accounts, and its replicas share their cores, disk and loopback. So it cannot say these things:

1. With takeovers, the paced sweep and rarer snapshots, how far over the floor is a rewrite at full size? Release 1.4.0 was 40 ms over, and we want 15.
2. Where do a call's wait and a voter's time go there, beside the least that the hardware allows?
3. What stops seven voters of 8 cores short of 300,000 commands a second in a rewrite?

The smallest cluster that answers them has eleven machines of 8 cores: seven voters, a load machine at each site, and the checker.

## Method

The build was ef149bb4, with default settings, 30 million accounts (9.3 GB) and 1,000 clients. The machines were shared virtual ones with AMD EPYC processors, and none was replaced. Their network is a tunnel, which costs each of them 0.6 cores and each hop about a millisecond.
`rewrite-30m.json` was cut to 200 s. **Each row is one run.** A script on each machine read `/proc` and the replica's `/metrics` once a second, and three voters were profiled for 12 s before and in the rewrite.
Every answer and every final account of all five runs was right. One run failed the drill, for a false alarm that a link was too narrow.

## The first finding: a core that sleeps is slow to wake

Before the first run we spun all cores for 6 s, and the hosts took 0.01 cores from each machine. Under the load, they took up to 3.4. We had always read such *stolen* time as a host that was full. It is not:

| Eight threads on each machine, for 6 s | Stolen cores, least to most of 11 machines |
|---|--:|
| Work for 0.1 ms, and sleep for 0.2 | 0.03 to 2.19 |
| The same, beside spinning threads of idle priority | 0.01 to 0.27 |

A virtual core with nothing to do halts, and its host gives the real core away. The next wake-up waits to get it back. Linux can poll for a while before it halts (`guest_halt_poll_ns`), and these machines had that set to 0.

| Machines | Stolen from a voter | Floor, median | p50 | Calm p99 | Rewrite's windows | Rewrite | Elections |
|---|--:|--:|--:|--:|--:|--:|--:|
| As they came | 0 to 3.4 | 58 ms | 37 | 53 to 129 | 55 to 1,044 | 140 s | 3 |
| Polling for 20 ms, on 8 cores | 0.4 to 0.6 | 47 | 35 | 57 to 300 | 56 to 142 | 166 s | 26 |
| **Polling for 20 ms, on 7 cores** | 0.00 to 0.04 | **27** | **20** | **30 to 37** | **34 to 89** | **45 s** | 1 |

The first row proves nothing about waits, since its floor is over 50 ms. In the second, every busy machine lost the same 6%. We infer that a machine's host allows it 8 cores in all, devices included, and stops it for a few milliseconds in every 100 when it takes more.
So we took one core offline. The third row's calm windows leave out three in which the floor rose too (45, 56 and 89 ms).
**This is a setting of the machines, and no gain of Rulebook's.** It lets us see what is ours, so the rest of this page uses it.

## The table

60,000 commands a second. The limits leave out the tunnel.

| | Took | The limit | How the limit is counted |
|---|--:|--:|---|
| A typical call | 20 ms | 10.5 ms | Two thirds of the callers need one round trip between A and B. Add a sync of 0.4 ms |
| The slowest 1%, calm | 31 to 36 ms | 20.5 ms | Site C needs a round trip to A. The floor, with the tunnel, was 26 to 28 |
| The slowest 1%, in the rewrite's median window | 40 ms | 20.5 ms | The same |
| **The slowest 1%, in its worst window** | **89 ms** | 20.5 ms | The same. That window's floor was 28 |
| From submitted to active | 1.0 s | 0.1 s | Sending the module. No limit is known for compiling |
| The rewrite | 45 s | 2 s | Reading and writing 9.3 GB at 10 GB/s. At today's 2 µs a record, the 4 idle cores would need 15 s |

| Phase, over the seven voters | Half had finished | Six had | The last had | Why it was last |
|---|--:|--:|--:|---|
| Compiling the new rules | 0.72 s | 0.79 s | 0.80 s | A slower machine |
| The rewrite | 45 s | 45 s | 45 s | Its steps are in the log, so all go at the pace of the slowest |
| One snapshot under load, of four | 29 s | | 30 s | It is paced |

| A call's mean wait in the rewrite, ms | At A | At B | At C | It is |
|---|--:|--:|--:|---|
| `admit` and `gather` | 0.5 | 0.8 | 0.8 | Waiting for the loop and for company |
| `order` | 3.0 | 13.3 | 22.6 | Waiting for the network and for a batch |
| `queue` and `execute` | 1.7 | 2.7 | 3.0 | Computing. It is 1.3 when calm |
| `attest` | 10.1 | 1.4 | 1.4 | Waiting for the network. Syncs take 0.4 to 0.8 of it |
| To the voter and back, and the client's gap | 2 to 3 | 2 to 3 | 2 to 3 | The rest of the median, and not timed |

| A voter's 7 cores, mean | Calm | In the rewrite |
|---|--:|--:|
| Computing: calls | 0.7 | 1.1 |
| Computing: the sweep | | 1.2 |
| Computing: the loop, the server and the collector | 0.3 | 0.3 |
| Sending: sockets and TLS | 0.3 | 0.3 |
| Sending: the tunnel and the kernel's interrupts | 0.9 | 0.8 |
| Waking threads | 0.2 | 0.2 |
| The log, and waiting for the disk | 0.2 | 0.1 |
| Idle, since no call had come | 4.1 | 2.5 |

The rest went to the kernel's other work and to the measuring script. The disk was busy for 8 to 28% of the time.

**Why the last calls were last.** Calls mostly wait for the distances, and the machines have cores to spare. But each voter answers a seventh of the callers, which is far more than 1%, so the one slowest voter sets the p99.
In the worst window that was c2, which had more work: it began a snapshot in mid-sweep. Its calls spent 13 ms in `queue` and `execute`, against 1.6 elsewhere. In the window of 53 ms it was b1, a slower machine, at the sweep's top pace.
Threads also stood runnable for 0.7 to 1.3 s in each second, beside 2 to 3 idle cores. So this is a tail, and the cure is to move or shrink the slow voter's work.

## Pushed to its limits

The same machines, with 7 polling cores.

| Load | p50, ms | p99, ms | Floor | The slowest voter's machine lane was busy |
|---|--:|--:|--:|--:|
| 200,000 a second, calm | 31 | 50 to 56 | 34 | 71% |
| 300,000, calm | 40 | 57 to 70 | 31 to 33 | 95%, while it wrote a snapshot |
| 300,000, in a rewrite | 54 to 143 | 97 to 499 | 31 to 33 | 98% |
| The same, in a second run | 88 to 509 | 330 to 883 | 32 to 34 | 98% |
| 460,000, in a rewrite | 905 to 1,827 | up to 3,277 | 30 | 99%. It answered about 410,000 |

Here the machines are busy, so each must be given less to do. A command costs 12 to 16 µs, where the hardware allows 1.35. The one goroutine that commits calls is full while 0.5 to 2 cores idle. Four more things showed:

- At 300,000, about 14 ms of the calm median is outside the replicas' stages. We blame the gap that they ask of clients.
- The sweep kept its least pace in an overload that it helped to cause, though the calls themselves were converting enough records.
- Site A was cut off for 30 s in that second run, and the longest wait was 1.6 s. Its voters then needed 26, 60 and 134 s to catch up, against a limit of 30. A wiped voter fetched the oldest snapshot there was, and needed 186 s.
- Opening the accounts caused 19 takeovers in 17 s on quiet machines. A leader that woke from a stall often took the lead back from its successor, and once neither won.

## After the first changes

The questions for a second cluster of the same size: does a snapshot in mid-sweep still set the worst window, now that [it copies no index](a-cheaper-snapshot.md)? Does the sweep give way at 300,000 a second?
Are the takeovers of the opening gone? And how much of the wait on machines whose cores sleep is ours? One machine shows none of these at 30 million accounts.

The build was 01e65247, and the method was as above. **These machines were quicker than the first eleven:** they opened the accounts in 50 s, and not 75. So the two clusters do not show a gain against each other. Each row is one run, and every answer was right.

| 60,000 a second | Stolen from a voter | Floor, median | p50 | Worst window of the rewrite | Most over its floor there | Slowest command | Rewrite | Elections |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Machines as they came | 0.04 to 1.8 | 33 ms | 17 | **63** | 21 | 134 | 37 s | 0 |
| Polling, on 7 cores | 0 to 0.17 | 30 | 17 | **42** | 12 | 317 | 47 s | 0 |

A voter wrote a snapshot in mid-sweep in both. In the second, that voter's calls spent 1.2 ms in `queue` and `execute`, like the others', where the first cluster's had 13.
That run also had three windows of 69 to 102 ms outside the rewrite, with floors of 57 to 69. Its slowest command was in one of those.

| The second run | Took | The limit |
|---|--:|--:|
| A typical call | 17 ms | 10.5 ms |
| The slowest 1%, in the rewrite's median and worst windows | 37 and 42 ms | 20.5 ms |
| The rewrite, on half, six and all seven of the voters | 47, 47 and 47 s | 2 s |

A voter spent 2.1 cores computing, and 1.2 in the kernel and the tunnel, and left 3.6 idle. The last calls were those of site C, which wait for the distance. Its slower voter added 1 ms.

The ramp to 460,000 a second ran on both builds, on these machines. **It proves nothing about the tail:** from 300,000 on, the network stood still for seconds at a time, so that the floor itself reached 12 s in one run and 3 s in the other. These are the windows whose floor was under 50 ms:

| p50 and p99, ms | ef149bb4 | 01e65247 |
|---|--:|--:|
| 300,000, calm | 25 to 27, and 51 to 57 | 32 to 37, and 55 to 77 |
| 300,000, in the rewrite | 30, and 52 to 81 | 37, and 63 to 64 |
| 380,000, in the rewrite | 43 to 53, and 82 to 96 | 46, and 75 |
| 460,000, in the rewrite | 56 to 220, and 116 to 649 | 63 to 73, and 133 to 190 |
| Takeovers, nearly all while the accounts were opened | 11 | 8 |

The newer build's median is about 7 ms higher at 300,000. The voters' time was the same, and we have not told a cost of the new build from the network's bad minutes.
In those stalls a few calls waited 11 s while every replica kept up, and so did the probes. That resembles the waits of 20 s that [we had not explained](waits-that-nobody-had-explained.md).

## What stands in the way

- **At 60,000 a second,** the worst window is about twice the limit. The machines and their tunnel account for 10 of its 22 ms over. [Timers, executing and wake-ups](beats-and-gaps.md) add 5, and the rest comes from whichever voter is slowest in those seconds.
- **The rewrite** is 20 times its limit, by choice: it gives way to callers, and a conversion in the sandbox takes 2 µs.
- **Above 300,000 a second,** the machine lane is 85 to 98% busy. A call runs [28,000 instructions](what-bounds-a-call.md), and no stage has over a sixth of them.
- **Cores that sleep** can cost more than all of that. A replica could keep them awake by spinning, but it would then fill every core of any machine for good, and [that lost](beats-and-gaps.md) on one machine. So [the manual](../docs/sizing.md#on-virtual-machines) gives the setting.
- A leader that wakes from a stall still sometimes stands against its successor, under the heavy load of the opening. That settled within 0.3 s each time.

## At the release

The questions for a third cluster of eleven machines: what is the number at full size, in three runs beside release 1.4.0 and a control on the same machines?
And at 300,000 a second, do a lost site and a wiped voter now catch up in time, and has the duel of leaders gone? One machine cannot hold seven such voters.

The method was as above, with the floor's stations, unguided builds, and the voters' machines as they came. The runs are in the order in which we made them. Every answer and every final account of every run was right, and no run at 60,000 a second had an election or a refusal.
*Over* is the most by which a window of the headline exceeded its floor. *Typical* is that excess in the median window of the rewrite.

### First, with a flaw in the drill

The build was 1944ce24, and `rewrite-30m.json` was cut to 150 s.

| Run | Worst window, ms | Its floor | Over | Typical | Slowest | Rewrite, s | All voters' cores |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1.5.0 | 56 | 35 | 22 | 9 | 148 | 62 | 17.3 |
| 1.4.0, with 3.7 cores stolen from a load machine | 3,154 | 2,875 | | | 4,015 | 28 | 19.1 |
| Control | 87 | 39 | 48 | 6 | 216 | | 14.2 |
| 1.5.0 | 73 | 28 | 45 | 8 | 136 | 87 | 17.8 |
| 1.4.0 | 71 | 28 | 44 | 19 | 138 | 28 | 19.3 |
| Control | 93 | 63 | 30 | 6 | 184 | | 13.9 |
| 1.5.0 | 72 | 28 | 44 | 8 | 154 | 62 | 18.6 |
| 1.4.0 | 63 | 29 | 34 | 25 | 116 | 28 | 19.0 |
| Control | 81 | 63 | 37 | 7 | 187 | | 14.1 |

The second and the seventh failed the drill, since a voter raised its alarm for a slow disk for 3 s. In the seventh, that voter was writing a snapshot, and its syncs took up to 159 ms.

**Every run but the spoilt one had a spike between 40 and 55 s, the controls too.** In the two worst such windows of 1.5.0, no stage of any replica was slow. So the wait was outside them, and the time gave it away: it was about two minutes after the load processes had started.
Go forces a collection two minutes after the last one. The drill [keeps its collector away](one-machine.md#the-tail-was-the-drills-own) with ballast, since hundreds of real clients do not share one, but ballast does not stop that. It now switches the collector off until the heap is full.
We did not trace a collection in the old runs. A small program showed the forced one at 120 s, and the mended load's trace shows none. **This corrects the measurement, for both releases, and is no gain of Rulebook's.**

### Then, with the drill mended

The build was a01c374a, whose replicas are those of the release. The workload was cut to 140 s.

| Run | Load machines | Worst window, ms | Its floor | Over | Typical | Median floor | Slowest | Rewrite, s | Cores |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1.5.0 | Three, with 3.7 cores stolen from one | 241 | 208 | 37 | 8 | 94 | 3,742 | 48 | 17.0 |
| 1.5.0 | Six, with 4.3 stolen from one | 98 | 88 | 13 | 9 | 60 | 196 | 41 | 17.5 |
| **1.5.0** | Three, kept awake | **43** | 34 | **9** | 7 | 26 | 127 | 44 | 17.3 |
| 1.4.0 | The same | 54 | 26 | 28 | 18 | 27 | 132 | 28 | 19.1 |
| **1.5.0** | The same | **50** | 40 | **10** | 8 | 29 | 114 | 53 | 18.0 |
| **1.5.0** | The same | **67** | 55 | **12** | 8 | 41 | 696 | 43 | 17.5 |

The first two prove nothing about waits, since their floors were over 50 ms. After the first we replaced site C's load machine, which had spoilt three runs, and added three more. Those had busy hosts too, so after the second we dropped them, and kept the cores of the three load machines awake.
We replaced no voter, and changed no setting of one. We cut short the runs of 1.4.0 that had just begun at those two changes. There was then time for only one run of 1.4.0, and for no control.

The last run's slowest command came after the headline's windows, in one whose p99 was 263 ms over a floor of 157. So "every window within 15 ms of its floor" holds for the headline's windows in all three runs, and for the whole run in two.

| The median run | Took | The limit |
|---|--:|--:|
| A typical call | 20 ms | 10.5 ms |
| The slowest 1%, in the rewrite's worst window | 50 ms, of which the floor is 40 | 20.5 ms |
| The rewrite, on half, six and all seven of the voters | 53, 53 and 53 s | 2 s |
| A call's mean stages at site C in the rewrite: `admit` and `gather`, `order`, `queue` and `execute`, `attest` | 0.8, 23, 2 and 1.2 ms | 20 ms for `order` |
| A voter's 8 cores in the rewrite: computing, kernel and tunnel, idle, stolen | 2.9, 1.7, 2.8 and 0.2 | |

**A rewrite now adds about 2 ms to the usual excess over the floor, where 1.4.0's added 12 to 19.** It pays for that by taking 43 to 53 s, and up to 87 on busier hosts, where 1.4.0 takes 28. What stands in the way of 50 ms is now the floor of these machines.

### At 300,000 a second

Both runs were on cold keys, with 30 million accounts and a rewrite from 10 s. **Neither meets the target.**

- **With 1,000 clients, on 1944ce24,** the floor's median was 578 ms, so the waits of up to 7 s prove nothing. The load machines' tunnels had dropped 1.7 million packets by then, and the voters' almost none. That may also explain the stalls of the second cluster.
  Site A was cut off for 18 s, with a gap of 4.3 s, and caught up 26 s after its return. A wiped voter needed 149 s, of which the last 29 were after the load. The rewrite took 182 s, 10,950 commands met a refusal, and there were three elections. No false alarm came.
- **With 150 clients, on a01c374a,** the calm window had 44 ms over a floor of 35. The rewrite's first 35 s had 57 to 123 ms, which is 20 to 38 over the floor. Then hosts took 1.7 and 2.9 cores from the two voters of site C, while b2 wrote a snapshot.
  Those three voters' lanes were full, the rate fell as low as 237,000, and waits reached 5.5 s for half a minute, with 9,304 refusals. The other four were 56 to 69% busy.

So a voter of 8 cores has too little to spare at this rate: one that writes a snapshot in a rewrite falls behind even on a quiet host. In the stall, `order` took 220 ms at the leader, so it was holding calls back while a bare majority had room.
[The governor](governor.md) does that to keep a spare voter. The next idea is to give up the spare when keeping it costs seconds.
