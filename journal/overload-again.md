# Overload, measured again

**The problem.** [The governor](governor.md#figures) missed three targets for overload. The worst 5 s answered 73 to 78% of the best, where 90% is required.
With the leader lost at 90% of capacity, the p99 was 5.1 times the p50. HTTP callers who never slow down had been measured only at 1.25 times capacity, behind a [gentler balancer](changed-tests.md).

Below, *before* is commit 3b05668 and *after* is that with this page's changes. Runs alternated, and every answer in them was checked.

## How much was the host?

Much of the missing rate, though we cannot say how much. We recorded each voter's plan ten times a second, and profiled the two cores that seven replicas share in `overload.json`.

- The cores were not idle during the overload, and the leader's queue did not run empty. So the governor was not holding work back.
- In a bad run, over a fifth of all samples were the kernel zeroing new pages. This virtual machine gives unused memory back to its host, and gets it again slowly.
- Nearly every run stalled after about 45,000 commands, with or without an overload. The profile shows the first huge pages being filled then, by all seven replicas at once.
  In `overload.json` that is just before the burst, and the drill counts a stall as part of the overload.

To see the control alone, we gave a scratch copy a fixed capacity. Its executor slept 48 to 58 µs for each command, depending on the voter, and 75 µs more for each command of its own clients.
The processes, sockets and clients were real, and the cluster answered about 15,000 a second. We offered it 1.25, 2 and 3 times that in turn, from 210 clients.

| Three runs each, with fixed capacity | Worst rate against the best | p99 over p50 | Least served, against the mean | Answers a second, at best |
|---|--:|--:|--:|--:|
| Required | 90% | 3 | 0.5 | |
| The Go client, before | 94 to 96% | 2.2 | 0.72 to 0.78 | 15,000 to 15,300 |
| The Go client, after | 93 to 95% | 2.2 to 2.4 | 0.76 to 0.78 | 15,000 |
| HTTP without retries, before | 93 to 96% | **5.7 to 9.9** | **0.34 to 0.37** | 15,700 to 15,800 |
| HTTP without retries, after | 92 to 98% | 1.9 to 2.1 | 0.54 to 0.56 | 15,100 to 15,300 |

The HTTP runs used the balancer as it was before c34b0c1, which cancels a replica's calls whenever its `/readyz` fails.
So with a steady capacity the rate was already steady. That does not show that real work would be, and the runs on real cores below still miss. The real fault was in the waits and shares of callers who cannot move.

## The sixth and seventh voters drifted

The leader keeps to the pace of the fifth fastest voter. A slower one fell further behind for as long as the overload lasted, and stopped serving after a second.
Go clients leave such a voter, but HTTP callers stay. We had made it worse, by giving the clients of a lagging voter up to three times the limit, so that they would get equal shares. That kept its load up.

| One run each, over HTTP as above | p99 over p50 | Least served | Rate |
|---|--:|--:|--:|
| Before | **4.9** | 0.51 | 15,800 |
| The same limit at every voter | 2.5 | **0.39** | 15,800 |
| **The same limit, and the leader slows down for the voter** | 1.9 | 0.53 | 15,300 |
| The leader slows down, and the voter's clients get up to twice the limit | 2.0 | 0.76 | 14,500 |

We chose the third. The fourth is fairer, but it costs 8% of the rate, its rate was less even, and it needs more code.
The leader now orders at nine tenths of the speed of a serving voter that is 160 ms later than most, if that voter still has callers or is needed as the spare. It gives up at most a fifth of the usual speed for that.

We did not build the simplest rule, which is to keep to the slowest voter. One host with half its cores would then overload the whole cluster.

## Is a spare voter right when one is already gone?

We kept it. With the leader frozen on two cores each, six voters still answered as much as seven had, so the pace of the fifth was not the limit. Two other things were harsh:

- A voter stayed among those that set the pace however far it fell behind. After a loss it could become the fifth, and the leader then stopped until it had caught up. The choice now depends only on the latest reports.
- When the fifth voter was briefly behind, the leader dropped to two thirds of its speed. That now applies only to one that has stopped serving.

**We tried nine tenths for that voter too,** which would have removed a constant and a state. The simulator's stories passed, but a voter that is 10 s behind would need 100 s, and the audit allows 45.

A lost leader leaves half a second of backlog. At 90% of capacity that takes at least 5 s to clear, whatever the control does. With fixed capacity it took 6 to 8 s before and 6 to 7 s after, in two runs each, and 13 s in a third run after.
In that run the two voters left at the leader's site had its clients and the lead, and the p99 of single seconds reached **3.8** times the p50. That is not mended.

## Refusals

With seven replicas on two cores and 60,000 calls a second from 1,000 connections, refusals took most of the time, since each woke a reader and a writer.
Now a connection goes unread for 100 ms after a refusal, and its calls are handled in batches. Answers rose from about 14,500 a second to 21,000, in one run each.
Against a pause of 25 ms, which every busy HTTP/2 connection now has, the best 5 s were 17,200 and 23,300 a second, where they had been 13,800 and 13,900.

**That starved some connections.** All of the drill's clients share one credential and host, and so one limit. Those whose pauses ended at the wrong moment lost every time, and the least served got 0.24.
Now the second half of a caller's limit is kept for connections that have no more than an equal part, and the least served got 0.56 to 0.71.

Those runs do not pass. Their worst rates were 71 and 87% of the best. In one, the host's stall made `/readyz` too late, the balancer cancelled calls, and their retries put the p99 at 22 times the p50.

## A stall brought handshakes

A client that has had no answer for a second dialled the replicas that it was not connected to. In an overload a thousand did so together, and the handshakes made a stall of one second last four.
A client now dials nobody while a replica that it is connected to says that it is with the majority. We have a test of that rule, but no measurement that isolates it.

We also tried having clients send fewer messages once their waits pass 80 ms. The host's noise hid any gain, so we left it out.

## On two cores each

On a machine that ran nothing else, each replica had two cores of its own, and 1,000 Go clients had the rest. **We misjudged its capacity,** by measuring it while its memory was fresh.
It answered about 118,000 a second in the first pair of runs, and over 200,000 in the other two. So only the first pair lost its leader near 90% of capacity, and the HTTP runs were never overloaded.

| The leader is frozen at 106,000 a second, and later the load rises to 147,000 and 353,000 | Before | After |
|---|--:|--:|
| First pair: waits return to normal after the leader's loss | Not within 9 s | In 3 s |
| First pair: worst rate against the best | **67%** | 95% |
| First pair: p99 over p50 | **4.2** | **3.8** |
| The other two, which had one overloaded window: p99 over p50 | 2.3 and 1.9 | 2.0 and 1.8 |
| Least served, in all three | 0.69, 0.72 and 0.92 | 0.78, 0.86 and 0.81 |
| Commands that met a refusal as `overloaded` | 30,272, 13,549 and 5,161 | 73, 0 and 0 |

The host took nearly three times as much from the first run before as from the first run after, so that pair proves little.
The runs after also had a trial change, which we have not kept for want of evidence: no advice to move to a voter that is three quarters busy, unless the lag is over 80 ms.
In earlier runs at 90% of capacity, that advice had passed from voter to voter every second, with a p99 of 300 to 500 ms at a p50 of 60 to 80. **That is not mended.**

A second set of runs erred the other way. It offered 200,000 a second, which is just over what the cluster sustained, and froze the leader for 7 s.
Its HTTP callers, behind the first balancer, offered 125,000 and then 187,000 a second to seven replicas on four shared cores. That is four to eight times what was answered.

| Three runs each | Worst rate against the best | p99 over p50 | Least served | Answers a second, at best |
|---|--:|--:|--:|--:|
| The leader is lost at full capacity, before | **79, 81 and 82%** | 2.3, **3.7** and 2.1 | 0.66, 0.81 and 0.98 | 193,000 to 204,000 |
| After | **88, 79 and 82%** | 1.9, **4.1** and **4.0** | 0.84, 0.73 and 0.97 | 204,000 to 207,000 |
| HTTP without retries, before | **78, 79 and 80%** | 2.6, 2.3 and 2.7 | **0.34, 0.31 and 0.43** | 24,000 to 32,000 |
| After | **80, 82 and 83%** | 2.0, 2.1 and 1.9 | **0.27, 0.49 and 0.38** | 26,000 to 35,000 |

Nothing was unanswered. **These show no clear gain,** except in the p99 over HTTP, and the p99 of an overload that has only just begun may be worse. The Go runs' windows include the outage, and one run after had a second election.
With a lost leader, the targets are still missed.

## `overload.json` still misses here

These ran on two shared cores while the machine's other cores had a load of about 100, and others wrote to the same disk. Nothing was left unanswered after the change.

| Three runs each | Worst rate against the best | p99 over p50 | Least served | Elections |
|---|--:|--:|--:|--:|
| Before | **32, 5 and 48%** | 2.0, 1.7 and 2.6 | 0.63, **0** and 0.70 | 0, **1** and 0 |
| After | **60, 62 and 70%** | 2.1, **3.1** and 1.8 | 0.72, **0** and 0.53 | 0 |

One run before and two after also failed on an alarm about a slow disk. Earlier, on a quieter machine, the older code reached 88%. We have no run of this file on a quiet machine after the change.

## Its size

The controls were to end below 1,072 lines, and they did not. They had 1,439 at the last count, and 1,591 before this page's changes, since failover had grown. They now have 1,628.
We removed the larger limit for a lagging voter and the memory of who set the pace. We added the rule for a voter with callers, the parts of a caller's limit, and one constant.
