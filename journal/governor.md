# One governor

[Later measurements](overload-again.md) changed how it treats a voter that falls behind, and explain most of the misses in overload below.

**The problem.** With a site cut off in mid-rewrite at 120,000 commands a second, some callers waited 26 s. In plain overload, a window with a p50 of 236 ms had a p99 of 30 s.
One follower that stopped for 30 ms in every 200 doubled the p99. The controls had grown one patch at a time, and each looked only at its own replica.

| Question | Before | Now |
|---|---|---|
| Who sets the pace? | The fourth fastest voter. Slower ones dropped out | The fifth fastest, through a window of 100 ms of its work |
| Where does an overload wait? | In each replica's own backlog, so the slowest replica's clients starved | In the leader's queue, and in the clients |
| What is admitted? | Three tests at each replica, one by what it had lately answered | A limit on each client's unanswered commands. Two of the tests stay, as bounds on memory |
| How does a voter that is behind gain? | The other four rested for a third of their time, reviewed every 3 s | The leader orders at two thirds of that voter's speed |
| How fast is the sweep? | By the busiest voter's share of time and backlog, with other targets below 125,000 records a second | By how long batches wait at any voter that has clients. The target is looser for a slow sweep, and stricter for one that will end soon anyway |
| Who leads? | Whoever was best placed among those that the leader heard | Whoever reaches most voters, then the best placed. One that stalls or will halt hands over |
| Where do clients go? | Each found out by itself | A replica that stalls, lags or will stop also tells them |

## The limit on each client

The prototype steered the limit by feedback from the length of the leader's queue, with a separate state for "no limit" and a slowly fading memory of the largest client.
We use Little's law instead. The reports give the commands that wait in all, and the most that any one client has. The limit is that largest number, times the total that is wanted, over the total that there is.
Every voter works it out for itself, and remembers only its last value, so that it can rise slowly in an overload. It is always in force, so a lull cannot let every client send its whole backlog. With time to spare it is tens of times what any client uses.

A stream is simply read no further at its limit, and the Go client holds its calls back before that. A single call cannot be held back, so it is refused.
For those, one credential on one host is one client, or a caller could open more connections to get a larger share.

## Hiding a machine that stalls

We built five cures on 6f13989, and ran each at least three times in turn with the old code, at 10,000 commands a second on a noisy machine. The usual p99 was 26 ms.
The patches and every run are in spikes/tail at 4ba4ae1.

| Median (and worst) window's p99 after 5 s, in ms | A follower stutters | The leader stutters |
|---|--:|--:|
| 6f13989 | 53 (75) | 55 (56) |
| **The replica sends its clients to its neighbour** | 28 (48) | 27 (28) |
| The client leaves by itself | 28 (84) | 26 (30) |
| A late command is also sent to the neighbour (hedging) | 52 (53) | 32 (33) |
| Every command is sent twice | 28 (32) | 26 (29) |

A hedge fails because it needs a whole second trip. Sending everything twice doubles the log. The replica's advice costs nothing until it is needed, and reaches HTTP callers too, through `/readyz`.
For a replica that is merely slow, the client's own comparison with a standby gave 28 to 32 ms, and borrowing receipts from a neighbour gave 31 to 38.

On separate machines that comparison proved too slow: at 240,000 a second, the clients of the sixth and seventh voter waited up to 750 ms. So a voter now also gives advice once it has lagged for 150 ms.
With a host that had lost half of its cores, the longest wait in a like run was 205 ms. These were single runs, on different machines.

## What real processes showed

The first governor had passed the simulator and its scenarios. These were found with the drill and the audit.

- **The limit collapsed to one command a client.** The largest client was sampled only as commands were admitted. When all were at their limits, a report could see none.
  On two shared cores the limit swung between 1 and 17, and the least served client got 13% of the mean. It is now sampled as they are answered too, and an empty report repeats the last.
- **One bad host held up everyone.** It had sent its clients away, yet it kept a sweep at its floor and doubled the gap between batches. Now it only has to stay within the window.
- **Advice for lag made a stampede in an overload,** just as the experiments had warned. A site's clients went to one voter, which then lagged and sent them on. There is now no such advice in an overload.
  The one run on each side does not show that this gained anything, since the hosts' speed changed between them.
- **One target for the sweep was a wrong guess.** On one machine it rewrote 5 million records in 15 s at 60,000 commands a second, at 1.53 times the control's p99. At 120,000 it sat at its floor.
  The old code's two regimes had been there for a reason, and we now have three.
- **New leaders stepped down.** With a site lost and a host short of two cores, two in a row failed to hear all four voters within their first 200 ms, and the gap was 2.5 s. Giving a new leader 600 ms (bacb2d1) also slowed its heartbeats, which [hid two planted bugs](changed-tests.md) from their story. We took that back, and [mended it later](a-shorter-gap.md#leaders-that-stepped-down).
- **Slow disks split the vote.** The library sends the answer to a pre-vote only after earlier writes are saved, so all four voters got theirs at once. A pre-vote promises nothing, so it is now answered at once.
- **A slow election was followed by another,** since its winner had stopped serving while it waited, and so handed over. Replicas now hold their commands through it, and a leader is judged only after its first commit.
- **A starved process blamed its disk.** A save waits for a processor several times, so the threshold now grows with how late the ticks are.

## Figures

All are single runs, and every answer in them was checked. The separate machines have 8 cores, of which their hosts took between none and half.

| Overload through the Go client | Worst window's answers, against the best | Worst p99 over p50 | Least served client | Normal after the backlog's end |
|---|--:|--:|--:|--:|
| Required | 90% | 3 | 50% | 2 s |
| Separate machines, 15 million accounts in a rewrite, 1.4 times capacity | 93% | 1.9 | 87% | 1 s |
| Pinned to two cores: 1.25, 2 and 3 times, with advice for lag | 90% | 2.1 | 73% | 1 s |
| The same rates at 01a1dff, without it | **78%** | under 2.7 | 60% | 1 s |
| The leader frozen at 90% of capacity, in those two runs | **69% and 59%** | 2.9 and **5.1** | 65% and **44%** | |

Nobody was elected without a fault. The last row misses: waits reached 4.9 s and took about 17 s to come down. With a voter gone, the second slowest sets the pace, so that load was then more than the cluster's capacity.
In the second run another voter fell behind too, and the leader slowed down for it. [HTTP callers](http.md#callers-who-never-slow-down) are measured only at 1.25 times. Our try at more overloaded the generator first.

| Fault | Result |
|---|---|
| A follower stutters, and then the leader. One quiet machine, 60,000 a second, 500,000 accounts | From 5 s after each began, windows of 29 to 30 ms, as without it. One election |
| The same over HTTP, at 6,000 a second | 26 to 36 ms, and no call waited over 84 ms |
| The leader is killed, its site cut off, the leader frozen. One machine, 10,000 a second | Gaps of 163, 495 and 405 ms, so the aim of 300 ms is missed where the loss is silent |
| Site A cut off on separate machines, at 120,000 a second | A gap of **1.1 s,** and windows of 68 to **94 ms** until it had caught up, which took 12 s. That was before 78d4403 |
| The leader is stopped on purpose, twice, on separate machines at 60,000 a second | The longest waits were 133 and 124 ms, against about 40 ms without it |
| `slow-majority.json`: site A is down, and one disk takes 1.2 s, and later 5 s | Every command is answered. Waits are 2.4 s, and up to 10 s with the election; at 5 s, up to 35 s. Some saves take four syncs, probably as Pebble begins a file |
| `cut-link.json` | Every command is answered, with a gap of 766 ms. In a shorter run on a quieter machine, windows were then 39 to 52 ms |

On separate machines at 60,000 a second, 10 million records were rewritten in 17 s at a p99 of 33 ms, against 30 ms before it. That was before the sweep's three regimes, which do not change one of 30 million at that speed.

The workload files as they are, once each on one machine of 32 cores, with the governor and the client of 01a1dff:

| File | Held | Missed |
|---|---|---|
| `failover.json` | Gaps of 404, 656 and 493 ms. Rewrites in 43 and 42 s at 120,000 a second. 3.6 GiB. Degraded windows of 71 and 50 ms | With a site away in mid-rewrite, **146 ms** against 120. The drill and the replicas used 25 of the cores |
| `overload.json` on two shared cores | Nothing unanswered or refused, and no election. The p99 was 1.7 times the p50, and the least served client got 75% | The worst window's answers were **73%** of the best. It includes the first two seconds, in which they rose from 16,000 to 35,000 a second |
| `stutter-5m.json` | Windows of 33 to 37 ms before the stutter and after it began. The rewrite took 35 s | During the rewrite, windows of 37 to **67 ms**, and a p99 of 47 ms, or about **1.35 times** that before it. The host took 0.4 cores, and there was no control run, so we cannot say how much was the stutter's |

**What it costs with no fault.** Deciding takes 4.5 µs a tick. The limit is over thirty times what any client uses, and no advice is given. The control had a p50 of 15 ms and windows of 27 to 31 ms on separate machines.
We did not measure each control on its own, since execution became twice as fast at the same time.

## Its size

We meant to end with fewer lines and fewer constants than the old controls. The client did. The replica did not, since it does more: fair shares, advice, and a lead that follows reach.

| Lines, and named constants | 6f13989 | Now |
|---|--:|--:|
| The client's window, watch, search and standby | 661, 30 | 531, 11 |
| The replica: `spare`, `pace`, `sweep`, `placement` and `shortcut`; now `govern/`, `governed`, `scale`, `sweeper`, `shortcut` and `callers` | 411, 16 | 908, 33 |
| Both | 1,072, 46 | 1,439, 44 |

That leaves out one of three tests for overload, which went, and the leader's window in `order/queue.go`, which is new.

## What went wrong in the simulator

- **A least window of 3,000 commands** was meant to let a burst into an idle cluster. For rules that take 25 ms a command it was over a minute of work, and the story `full-without-a-spare` failed.
  The allowance now shrinks as the voters get busy.
- **That oscillated.** Holding back made the voters idle, which opened the allowance, which emptied the queue into the log. It is now withheld for a second after a queue last stood.
- **Slowing down for a voter that was not saturated** spiralled to a stop. That voter went only as fast as the leader ordered, and the leader aimed at two thirds of that.
- **Counting in bytes,** as the prototype does, was rejected on paper. A module that is being staged weighs as much as 25,000 calls, and would have got HTTP callers refused with no overload.
- **A voter that cannot run a staged module handed the lead to a neighbour that could not either,** because it acted on its own vote before their reports came. It now reports at once, and acts two reports later.

## Slow disks

With a site down and one disk that took 1.2 s to sync, nothing was answered, since a leader was deposed after a fixed second without a commit. A longer constant would only have moved the cliff.
Each voter now reports how long its sync has taken. Elections, commits and waiting commands get three times that of the slowest disk that a quorum cannot do without.
A sync that is still running counts, so the patience grows before the first slow one ends. The stories `slow-majority` and `slow-election` go up to 5 s.

## A cut link

With only the link between sites A and B cut, B could not hear the leader. We could have relayed Raft's messages through C, which needs routing and a second path to test.
Instead each voter reports how many others it reaches, and the lead moves to one that reaches more. B and C are four voters, so B still finds a majority of attestations.
With sites of other sizes it may not, and then it refuses its clients, who move. Both sides raise an alarm.
