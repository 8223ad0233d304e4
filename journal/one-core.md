# Making it fast on machines of one core

**The problem.** The fleet's replicas have one core each, and must keep a rewrite's worst window within 100 ms. In our first long trial, with 7 voters,
30 observers and 5 million accounts at 10,000 commands a second, some commands waited **4.6 s.** The final figures are in [the earlier figures](earlier-figures.md#the-fleet).

We logged every wait above 100 ms with the replica that answered it, and sampled each machine. Four things stood out.

- **Packets, not commands, fill a voter.** The rules took under a fifth of its core. With the tunnel that these machines use, a packet costs about 100 µs,
  and a voter handles some 4,000 a second.
- **One machine can be twice as slow as another,** and a full one is also stopped by its host for a sixth to a third of the time.
- **A slow voter held up half of its site,** since it fed its observers only what it had executed itself.
- **Every machine loses about 20 ms, every two seconds, all at once.** A bare loop on a machine with no replica sees it too. In one run, two thirds of the long waits began there.

## What helped

Each row is one run on the same 100 machines, at 10,000 a second. The first two were stopped before their checks.

| Change | Result |
|---|---|
| Batches of 10 ms, not 5, and [clients leave a slow replica](client-failover.md#a-replica-that-is-only-slow) (d3fe5ea) | The longest wait fell from 4.6 s to 0.8 s |
| A voter feeds what a majority has attested, before it has executed that. Clients spare the voters. A module is staged over 3 s, and observers get 10 s to compile it (de9c187) | Whole-run p99 73 ms, and longest 310 ms. Every window was within 82 ms, but for two of 119 and 129 |
| Metering runs at the compiler's low priority (8acff94) | Those two windows were the first 200 ms of compiling, on four goroutines that had escaped it |

At 20,000 a second that code ran all of `fleet.json`, and every answer was right. Its worst window was 130 ms, and the leader's death cost 575 ms.

## What did not

With all 93 observers, the first level of the tree has eight children each, and those filled it. We moved to 133 machines, with 2 million accounts for 100 s,
and stopped each run before its checks. **These machines were much slower,** and no setting came near the earlier figures, even at half the rate.

| Commands/s | Batches, parcels | Children of a voter, an observer | | p50, ms | Worst window, ms |
|--:|---|---|---|--:|--:|
| 20,000 | 10 ms, 5 ms | 2, 8 | | 79 | 249 |
| 20,000 | 10, 5 | 2, 4 | | 70 | 183 |
| 20,000 | 12, 8 | 2, 4 | | 97 | 217 |
| 20,000 | 12, 8 | 2, 4 | Executing at a low priority (a5bdbc9) | 84 | 237 |
| 20,000 | 16, 12 | 2, 4 | The same | 82 | 180 |
| 10,000 | 8, 4 | 3, 5 | (b8636dc) | 72 | 198 |
| 10,000 | 10, 5 | 2, 6 | Reports and Raft's answers wait to share a packet (72b5068) | 71 | 148 |
| 10,000 | 10, 5 | 2, 6 | Parcels and the leader's attestations too (f4a1e94), with a million accounts | 70 | 212 |

The seventh run had a site cut off after 70 s, and its worst window is from before that.

**We kept 10 ms and 5 ms, and six children.** Fewer children was the one clear gain, and six keeps nine in ten of a site's 31 observers within two levels. On yet other machines, that had a p50 of 56 ms and a worst window of 157, at 10,000 a second (20da442).

- Executing at a low priority lets a busy replica pass packets on at once. But it starved the leader's own execution, and the lead changed hands four times. Removed in c2a8070.
- Sharing packets should take away over half of the leader's. It was still full, and the wait for a ride cost what was saved. Removed in 8920103.
- A third child for each voter broke the simulator's limit on a voter's load, so we took it back.

## One connection for two voters

TCP's bare acknowledgements were two packets in five between voters. On [a shared connection](peer-connections.md) they ride with the frames, and are one in seven.
Old and new ran alternately on the same 133 machines, with a million accounts for 60 s at 10,000 a second. Each was stopped before its checks.

| | Two connections (e3999cf) | One (be629b0), kept |
|---|---|---|
| p50, ms | 67, 79, 79 | 59, 71, 75 |
| Worst-window p99 | 193, 216, 187 | 134, 174, 169 |
| Slowest command | 365, 552, 452 | 259, 359, 266 |

The machines grew slower as we went on, so compare each with its pair. The leader was still full: 2 to 18% idle, and stopped by its host for 6 to 14% of the time.
Two more trials on those machines, between the first pair and the second, gained nothing:

| | p50 | Worst window |
|---|--:|--:|
| Two threads for Go on the one core, so that the kernel can interrupt a batch for a packet | 72 | 167 |
| An eighth of the snapshots, and the sweep at its floor | 64 | 143 |

So background work is not what is left. In the second of those, three in five waits above 90 ms began in the quarter of the time that follows the machines' common stall,
which lasted 40 ms here. A nearly full leader takes long to work that off. The profile is flat: executing is 43% of the process, and system calls 13%.

**Observers are not a luxury on such machines.** With 10 of them the worst window was 1,030 ms, and with none waits reached 9 s, as a client's command is a packet each way.
In that overload the lead was handed over ten times in a minute, for slow syncs and for round trips that queues had stretched. No leader was deposed, but each handover costs a pause.

## A thousand machines, which we never had

The first request was refused after 21 minutes. The second time we grew a running fleet of 133, to risk less. It had not finished after 28 minutes, and was closed,
having used over half of all the machine time that we had for the fleet. **Growing in steps of a hundred would have been wiser,** and would have found the limit.
What was left paid for 200 machines for three runs. So the 900 clients had 900 connections, but never 900 machines, and the replicas' side is the only one measured at its full size.

## Wrong guesses

- **That the acknowledgements were the leader's trouble.** Taking two in three of them away lowered its packets, the tunnel's included, by only a few percent, and it is still full.
- **That a profile would find it.** The profile saw 30% of a core where the machine was 70% busy. The rest was the kernel, the tunnel and the host.
- **That longer gaps would help a full machine.** A command waits for a parcel at every level of the tree, and a batch is executed twice before its answer, by the voters and then by the observer.
  All of that grows with the gaps.
- **That 30 observers would stand for 93.** They make a tree of the same depth, but its first level has two children each, not eight.

**Left to try.** An observer could execute a batch while the voters do. We expect only about 3 ms, since the seal would still have to come down the tree, in packets of its own.
