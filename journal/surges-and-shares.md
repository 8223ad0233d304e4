# Surges, and shares in an overload

## A burst fills the cores

We logged a burst from 15,000 to 150,000 commands a second in slices of 25 and 50 ms. Seven voters and their 1,500 clients then want all 32 cores. Nothing queues at the leader: batches wait 20 to 60 ms to be executed, and the clients themselves run 20 ms late.
Meanwhile two voters wrote snapshots, on a core and a half. A sweep takes five, and needed 300 ms to halve its pace, since that follows reports and averages.

**We built a rule for that (947c682d), and removed it (046536d9).** Every voter executes the same commands, so each could see a *surge* for itself, within a tick: twice the traffic of the last two seconds, and at least 10,000 a second more.
The sweep then dropped to its slowest, timers and jobs slowed down, snapshots crawled, and batches grew. Surges could take only a quarter of the time, so that spikes would not starve all that for good.

**Its gain was not established.** We have one pair of runs of `bursts.json`, cut to 33 s. The host kept our cores waiting for 151 s in the first, and 326 s in the second.

| Write p99 of the windows with bursts, ms | Before the sweep | In it |
|---|--:|--:|
| Without the rule | 140, 119, 162 | 365, 242 |
| With it | 261, 134, 269 | 188, 221 |

With it the sweep made no burst worse, but the other windows were worse, by the host's doing or the rule's. The aim of 70 ms is missed. Neither run had an election.

**And it starved timers and jobs after all.** Their pace falls four times as fast as it rises, so a quarter of the time was enough. These are the governor's mean plans over five minutes, for a cluster in which nothing waits.

| Traffic | Steps a second | Records swept a second |
|---|--:|--:|
| An even 20,000 a second | 49,400 | 597,000 |
| 2,000 commands every 200 ms | 630 | 449,000 |
| 5,000 every 500 ms | 690 | 452,000 |
| 10,000 every second | 34,200 | 507,000 |

**`transfers-5m.json` asks for all that this machine has.** Two runs had windows of 31 to 33 ms at 50,000 a second, and 51 to 71 at 100,000. Once v3 was active they had 175 and 247. At 150,000 they had 510 to 820, with the sweep at its slowest, and no election.
A profile is flat. Each of 2,500 clients sends a command every 17 to 25 ms, so the longest gap between messages gathers next to nothing.

Raw system calls in the Go client (73f77229) saved it 3, 3 and 9% in three pairs, but the unchanged replica's time fell as much. We removed them.

## A lagging voter's clients

In an overload the least served client got 0.42 to 0.60 of the mean. The fifth fastest voter sets the pace, so two may fall behind, and a log showed them 200 to 600 ms back.
With equal limits, a client's rate is its limit over its wait. A lag of 500 ms on a queue of 300 gives it about 0.43.

That was meant to let the voter catch up. But most of a voter's work is executing everyone's commands: one stayed 600 ms behind after nearly all its clients had left.
A voter now raises its clients' limit in proportion to their wait, up to twofold. All voters leave that part out of the total, so the others' limit stays.

| Seven voters on two cores of a busy machine, 500 clients, three times the capacity; once each | Least served | Unknown | Worst rate over best |
|---|--:|--:|--:|
| `--timeout 1s` | 0.74 | 0.2% | 59% |
| `--timeout 3s` | 0.75 | 0.15% | 67% |

The rate misses its aim of 90%. It is lowest in the first seconds, while all seven take fresh memory.

| An idle machine of 32 cores, 1,000 clients, 550,000 offered for 15 s, `--timeout 1s`; once each | Least served | Unknown | Answers a second, worst and best |
|---|--:|--:|--:|
| Without this rule, surges, or [the cures for stalls](the-sweeps-stalls.md) | 0.74 | 0.06% | 250,000, 262,000 |
| With them | 0.74 | 0.11% | 244,000, 266,000 |

Both meet all three aims. No voter stayed over 250 ms behind the rest, so **no run on real processes has shown the rule's gain.**

A scenario does: `TestALaggingVotersClientsGetTheirShareAndStarveNothing`. Seven real governors steer modelled clients, who offer twice the capacity, while two voters stay behind. All answers together, and the paces of the sweep and of steps, are as with no lag.
The lag is given, so the scenario cannot tell whether more answers would lengthen it.

| Their clients' share of the mean, at a lag of | 200 ms | 500 ms | 900 ms |
|---|--:|--:|--:|
| Without the rule | 0.78 | 0.50 | 0.33 |
| **With it** | 1.11 | 0.95 | 0.65 |

## The least gap still costs 15 ms

In the same pair, one voter on 16 cores took 300,000 commands a second from 2,500 clients, at a p50 of 18 to 22 ms. It used 13 cores, which is over three quarters, so it asked for a least gap of about 19 ms.
That saved only a third of the messages. We changed nothing.

## The floor of 256 unanswered commands

It binds only where a command takes over a millisecond. We made `usage` run until its fuel was gone, and put seven voters on one core, which then answered 600 a second. Twenty clients offered 1,100, with a timeout of 1 s. Each row is one run, whose answers the model of course rejected.

| Floor | Answers in 20 s | Unknown | Least served in 5 s |
|--:|--:|--:|--:|
| None | 11,700 | 0.6% | 0.85 |
| **256** | 12,500 | 0.5% | 0.84 |
| 4,000 | 9,700 | 5.9% | 0.21 |

So 256 stays. By arithmetic it would outlast such a timeout from about 3 ms a command.

## Slow rules over HTTP

[A review](reviews/door.md#http-callers-who-never-slow-down) found that three voters on one core answered a quarter fewer calls than 1.2.0. **Four more alternating pairs did not repeat that.**

| | Calls answered in the middle five seconds; the last three pairs | Median wait, s | Longest, s; all four |
|---|--:|--:|--:|
| 1.2.0 | 8,490, 8,450, 8,700 | 2.2 to 2.4 | 3.8, 3.3, 3.0, 3.1 |
| Now | 8,870, 8,470, 8,170 | 0.5 to 0.6 | 5.7, 1.8, 1.2, 5.4 |

The earlier totals probably also counted what 1.2.0's longer queue gave up after the load. What does repeat is the bad start in half of the runs. An idle cluster cannot tell slow rules from cold caches, so it admits some 12,000 commands on trust.
One run took 9,000 in a quarter of a second. Less trust would refuse bursts that ordinary rules can take, so we left it.

## Stalls by chance

A leader handed over if it stalled 2.5 times a second, and four times as often as most. Those averages hold one second's stalls, so on starved hosts chance met both conditions. They now add up.

| Stalls a second of the leader, and of the others | Seconds in 600 in which it would hand over, before | After |
|---|--:|--:|
| 1, 1 | 10 | 0 |
| 2, 1.2 | 81 | 2 |
| 5, 0 | 596 | 596 |
| 5, 1 | 563 | 315 |
| 10, 1 | 600 | 598 |

These are from the model in `TestChanceSeldomMovesTheLeadButAHabitDoes`. A longer memory would have done too, but would answer a real fault later.
