# Three questions for many machines

[On one machine of 32 cores](the-gains-again.md), seven replicas and their load share the cores, one disk and one kernel. That leaves three questions open.

1. **Does the headline hold?** Seven replicas of 30 million accounts do not fit one machine. `rewrite-30m.json` and its control need seven machines of 8 cores, one for the load at each site, and one for the checker.
2. **Does the national rate hold over real links?** One machine saturates at about 240,000 commands a second, with three cores for each replica. The same eleven machines can offer `national.json --accounts 30000000`, and then lose a site, a disk and the power.
3. **Does the fleet meet its 100 ms?** Three voters pinned to one core each had a worst window of 69 ms. A hundred replicas need 100 cores and 300 GiB, so `fleet.json` needs a machine for each, and more for its 900 clients.

**The answers are no, only on quiet hosts, and no.** No answer or account that was checked was wrong.

The machines are virtual, with 24 GiB of free disk, and their network is a tunnel that uses their own cores. *Steal* is the cores, of 8, that hosts took during the load: from the worst voter, the median voter, and the worst machine of the load.
Release 1.2.0 (27c786c7) ran under the new drill.

## The headline

`rewrite-30m.json`, cut to 150 s, in this order. A control's worst window is that of its whole run.

| Machines | Code | Seed | Steal | Worst window, ms | p99 of the rewrite | Slowest, ms | Rewrite, s | Price change, s | Note |
|---|---|--:|---|--:|--:|--:|--:|--:|---|
| First | 97a3c56f | 401 | 1.3, 0.7, 0.9 | 76 | 51 | 166 | 27 | 0.85 | Failed for alarms of a short disk |
| First | 1.2.0 | 401 | 1.3, 0.5, 0.5 | 46 | 42 | 146 | 55 | 1.5 | |
| First | 9224d3b8 | 403 | 1.2, 0.6, 0.3 | 46 | 42 | 145 | 27 | 0.72 | Failed for one such alarm, before the load |
| Second | 38eb748c | 421 | 1.9, 1.0, 1.8 | 99 | 80 | 465 | 27 | 0.96 | Its first window, before any upgrade, had 270 ms |
| Second | Control | 421 | 2.5, 1.5, 1.6 | 98 | 64 | 907 | | | Failed for a slow disk's alarm of 3 s |
| Second | 1.2.0 | 421 | 3.2, 1.4, 3.1 | 1,200 | 442 | 2,521 | 129 | 1.6 | The rewrite outlasted the load |
| Second | 38eb748c | 422 | 2.3, 0.7, 2.6 | 135 | 101 | 227 | 27 | 1.1 | |
| Second | Control | 422 | 0.8, 0.6, 2.6 | 146 | 90 | 356 | | | |
| Second | 1.2.0 | 422 | 1.1, 0.8, 1.4 | 84 | 55 | 155 | 110 | 1.4 | The same |
| Second | 38eb748c | 423 | 4.3, 1.0, 2.2 | 88 | | 448 | 98 | 0.9 | Its check was cut short |
| Second | Control | 423 | 4.6, 1.3, 0.8 | 67 | | 276 | | | The same |
| Second | 1.2.0 | 423 | 4.5, 0.8, 3.1 | 188 | 67 | 334 | 132 | 2.0 | 74 were refused, and the rewrite outlasted the load |

Our script gave each run a fixed time, and so ended two before their verdicts. Their figures are from the drill's lines of progress, and only 11 s of load followed that rewrite.

- **The rewrite is two to four times as fast,** unless one voter's host is starved. It then gives way to that voter.
- **50 ms is missed,** on the second machines also by every control. The ratios to the controls are 1.0, 0.9 and 1.3, but the hosts changed by more than that between runs.
  Within a run, the rewrite's windows are about 1.3 to 2 times those before it. So we do not claim 1.2 times.
- **Its waits are not shown to be shorter than those of 1.2.0.** The faster sweep may cost more while it lasts.
- The first run found [a bug in the disk's estimate](bugs/growth-counts-twice-against-the-disk.md). With its fix, all three voters of site A wrote early snapshots together after the accounts were opened, on these tight disks.

## The national rate

`national.json --accounts 30000000`, with 2,500 clients. *Short* offers 300,000 a second from 5 s, a rewrite from 8 s, and 600,000 from 30 to 45 s.

| Machines | Code | Workload | Steal | Windows at 300,000/s, before the surge, ms | Thousands answered a second, while behind | Refused | Rewrite, s |
|---|---|---|---|---|---|--:|--:|
| First | 97a3c56f | Whole | 0.8, 0.4, 0.6 | 80 to 293 | 402 to 697 | 7,156 | 96 |
| Third | 38eb748c | Whole | 1.5, 0.9, 1.6 | 114 to 3,572 | 221 to 428 | 121,896 | 148 |
| Third | 1.2.0 | Short, unchecked | | Over 1,400 | 179 to 252 | | 188 |
| Third | 38eb748c | Short, unchecked | | 359 to 7,127 | 177 to 370 | | 180 |
| Third | 1.2.0 | Short | 2.5, 0.9, 1.2 | 4,538 to 20,709 | 147 to 239 | 47,208 | 114 |
| Third | 38eb748c | Short | 1.9, 0.6, 0.8 | 262 to 1,696 | 260 to 340 | 2,054 | 75 |

The first run failed for the disk's alarms, and our script ended the two unchecked ones early. Refusals were retried, and every checked command was answered. The slowest took 20 s in the first run, and 57 s in the second.

The first machines held 300,000 a second at a p99 of about 100 ms, and answered 536,000 on average through the surge. The third barely held 300,000, where 1.2.0 answered about 200,000.
A voter that loses two cores to its host falls behind and stops serving. A follower's profile at the limit has 40% in drafting, 13% in committing, and 12% in workers that wait for each other.

In the first run's last 25 s, a few clients waited for seconds while every replica kept up. We first guessed at the limit on bytes in flight to site C, but that allows four times the traffic. Only site C's machine of the load was still sending afterwards, so we suspect its network. We did not trace it.

## Faults

Each ran once, at 300,000 commands a second. The first three are of 9224d3b8, with 30 million accounts on the first machines, and passed every check.

| Fault | Result |
|---|---|
| The leader's site cut off for 50 s, in mid-rewrite | A gap of 770 ms. Windows of 91 to 173 ms while it was away, and one of 637 ms as it caught up, which took 57 s. Rewritten in 111 s |
| A voter wiped, in mid-rewrite | It caught up in 133 s. Windows reached 1.5 s, as the leader slowed down for another voter that lagged |
| All seven killed, with their witnesses and page caches emptied | Answers again 58 s after the restart, and all caught up after 103 s. The load had fallen to 10,000 a second. 618,489 commands timed out, so 87,791 accounts could not be compared |
| A true power cut of all seven, which drops unsynced writes, with 5 million accounts (38eb748c) | **No voter could start.** That was [a bug of ours](bugs/a-copied-folder-is-not-synced.md) |
| The same script and seed, with its fix (2fe12a7a) | Answers again within 20 s. All 12,550,000 commands were answered, and they and every account were right |

The volume that can lose power holds only 8 GiB, hence the smaller state.

## The fleet

`fleet.json` ran once for each release, on the same 200 machines of one core: 7 voters, 93 observers, a checker, and 99 for the 900 clients. **It has never run on 1,000 machines.**

| | 9f3222b7 | 1.2.0 |
|---|--:|--:|
| Worst window of the rewrite | 164 ms | 216 ms |
| Windows before any upgrade | 102 to 125 ms | 86 to 107 ms |
| p99 of the rewrite, and of the whole run | 135, 114 ms | 195, 148 ms |
| Slowest command | 483 ms | 1,278 ms |
| Rewrite | 80 s | 49 s |
| The leader killed: gap, and worst window afterwards | 399, 101 ms | Not run |
| A replica's memory | 2.8 GiB | 2.8 GiB |
| The median voter's core, and the median observer's | 59%, 32% | 61%, 39% |
| Steal from the median replica, and the worst | 3%, 22% | 3%, 30% |

Neither refused a command. The run of 1.2.0 failed for alarms of slow disks after its load. The leader's core is no longer full, but these machines still miss 100 ms with no upgrade.
