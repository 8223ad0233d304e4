# One core again, and a drill for 1,000 machines

**The problem.** Nothing in release 1.5.0 had run on replicas of one core, and the drill's checker had never led 900 shares with the floor beside them.
The last run of the fleet, [on 200 machines](three-questions-for-many-machines.md#the-fleet), had a worst window of 164 ms, against a target of 100.

**We changed nothing in the replicas,** since a quiet machine showed no regression. We mended four things in the drill.

## Replicas of one core

On a separate quiet machine of 32 cores, 7 voters and 20 observers each had a core. The workload was `fleet.json` with 800,000 accounts for 40 s, a price change at 5 s, a rewrite at 13 s, and no kill.
The releases ran alternately, under the same drill.

    drill short.json --cores 1 --observers 20

| | 1.4.0 (c67cb472) | 3af19ff5 |
|---|---|---|
| Worst window of the rewrite, ms | 81, 64, 62 | 61, 62, 65 |
| The floor's windows, ms | 26 to 28, 24 to 28, 23 to 26 | 24 to 30, 23 to 29, 23 to 27 |
| p50, ms | 35.6, 33.9, 33.2 | 32.4, 31.6, 32.4 |
| Slowest command, ms | 187, 143, 135 | 159, 107, 151 |
| The busiest replica's cores, in its busiest window | 0.77, 0.63, 0.57 | 0.53, 0.53, 0.55 |
| Snapshots written, by all | 80, 81, 68 | 30, 29, 29 |
| Price change, s | 4.6, 3.6, 3.4 | 3.5, 3.4, 3.5 |
| Rewrite, s | 23, 23, 23 | 23, 23, 23 |

No run had a violation, an election, a refusal or an alarm. A voter of one core sends no beacons, so it takes no part in [the quick takeovers](taking-over.md).

- **Calm windows are 22 to 28 ms over the floor, and those of the rewrite 22 to 33.** By our reckoning, batches of 10 ms, parcels of 5 ms at each level, and the observer's own execution account for the calm ones. [Shorter gaps lost](one-core.md) on real machines, where a packet is dear.
- **The worst window was always the one in which the second module was uploaded,** at 61 to 65 ms. The first module's window had 46 to 52. We did not find out why.

**At full size.** One voter and one observer had 5 million accounts, for 130 s, and were shown 3.8 GiB as their machine's memory. Each peaked within 2.5 GiB of memory and 2.1 GiB of disk, and raised no alarm.
The rewrite took 83 s. With no distances, its windows were 37 to 110 ms, on a busy host whose floor was 5 to 19 ms. The observer was writing a snapshot for 28 s in every 48.

**On an overloaded host** the waits are seconds. Both runs shared their cores with a load average of over 100, and the host took up to a sixth of the time.

| Voters, observers, accounts | Floor, ms | Worst window, ms | |
|---|---|--:|---|
| 7, 4, 1.5 million | 35 to 147 | 2,744 | Five elections, one of them for the kill. 11 refused, and every answer right |
| 3, 1, 5 million | Not read | Over 9,000 | The sweep stayed at its least rate, and took 206 s. Stopped before its checks ended |

With so few observers the voters serve the clients themselves. In the second run, executing was 44% of a follower's profile, the sweep's part of that 9%, and snapshots and compiling together 13%. No one thing stood out.

## The drill

We ran 900 load processes on one machine, against 7 voters and 9 observers, with 50,000 accounts. All 100,013 answers were right. Its waits mean nothing, since the cores were full.

| What did not scale | Now |
|---|---|
| The checker's client kept 7 connections, so a poll of an observer closed another's connection. With 23 observers, **93 connections were opened a second** | It keeps one for each replica, and 2 a second were opened in all |
| Every share read final accounts through 7 clients, each with standbys. We reckoned 25,000 connections to the voters, for 900 shares | The first 16 shares read |
| The floor waited for a station beside every share, and one that failed to connect ended the run | `--stations 3` |
| The checker waited in silence for a share that never came | It names the missing ones after 10 s |

The first of those was there in the last run on 200 machines too. By the same rate, each observer then made four TLS handshakes a second. We do not know what that cost in waits.

**Wrong guesses.** Our first measurement showed no such churn. Probably its replicas had started so slowly that every connection was in use at once, and the client then keeps them all.
We had also expected the churn to reach the voters, but the count is that of the observers' polls alone.

In a first try, all 900 processes started within half a minute on the replicas' own cores. The cluster then served nobody for a minute, and the checker gave up.
With a lower priority for the clients, and their starts spread over 70 s, that did not recur. We did not separate the starved cores from the handshakes.

## The question for 1,000 machines

**Does the fleet meet 100 ms when every replica and every client has a machine of its own, and how much of the wait is the floor?**

One machine cannot say. A hundred replicas of 5 million accounts need 100 cores and 250 GiB. With all 93 observers, an inner one feeds six others, while with 20 it feeds three at most.
A packet costs far more on those machines than on loopback, and their hosts stall. The 200 machines had no floor, and put nine clients on each.

We expect a miss if the floor there is over about 60 ms. The probes do not pass through observers, so the floor leaves out the stalls of up to three more machines on a command's way.

## On 200 machines

A cluster of 1,000 machines was refused, so we used 200 as before, with nine clients on each of 100. The first run was far worse than the 164 ms of release 1.3.0.
That left a second question for the same machines: is it their fault, or this release's? So 1.4.0 ran there next.

| 5 million accounts, 10,000 a second, one run each | 1.5.0, for 420 s | 1.4.0, for 120 s |
|---|--:|--:|
| The floor's median, ms | 76 | 72 |
| p50, ms | 170 | 163 |
| Worst window of the rewrite, ms | 1,729 | 1,077 |
| Slowest command, ms | 2,170 | 1,990 |
| Price change, s | 27 | 22 |
| Rewrite, s | 270 | 22% done after 80, when the load ended |
| Changes of leader | 32 | 9 |
| A voter's core: its program, everything, stolen | 30, 73 and 13% | 33, 74 and 13% |

**So it is not this release's doing, and the target is missed by far.** Both floors were over 50 ms in every window, so neither run proves what we could do on better machines. No machine was replaced.
Every answer and every final account was right in both, and all 93 observers agreed. A replica of 1.5.0 took at most 2.6 GiB.

The voters' machines were nearly full, and over half of their busy time was not ours, but the tunnel's and the kernel's. So the next idea is to send fewer packets from a voter of one core, by larger batches.
The changes of leader are ours. Nearly all were hand-overs, because "clients would wait less" or because the leader "keeps stalling", when every voter was as slow as the next.

The drill failed the run of 1.5.0. Our script killed the leader at 380 s, but failed to declare that, so the restart and its alarms counted as violations, and no gap was computed. The longest wait in the next 5 s was 1.7 s.
The other violation is real: 90 s after its restart, that voter was still catching up, and so could not list its versions. It took 40 s to load its own snapshot, then fetched a newer one, and served after 191 s, while the final accounts were being read. Five commands met a refusal.

Two earlier starts of 1.4.0 failed. Our command's time limit ended the first after 30 s of load, whose windows had 230 to 700 ms. In the second, ten observers never answered. We had started them a moment after killing the last ones, and did not trace it.
