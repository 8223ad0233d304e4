# The gains together, with entries and steps

We measured [again](the-gains-together.md) once the state machine had entries and steps, [smaller blocks](workers-on-shared-cores.md) and [a trimmed call](a-trimmed-call.md).
**By themselves those changes had seemed to gain about a tenth. Seven saturated replicas show none of it.**

These runs took turns with release 1.2.0 (27c786c7), each under its own drill, on virtual machines of 32 cores that ran nothing else. Each section had a machine of its own.
A star marks a run in which the host kept our cores waiting for over 15 s in all. A run and its control share one such count.

## A rewrite at 60,000 commands a second

At 97d7ef8e: `drill workloads/rewrite-5m.json --json`, with `duration_s` cut from 100 to 70 on both sides. That holds 30 s after each of our rewrites, but not after those of 1.2.0.
Each control (`--no-events`) followed its run. No run had a violation, an election, a refusal or an unanswered command.

| | 1.2.0 | Now | Control |
|---|---|---|---|
| Worst window from the rewrite's submission on, ms | 234\*, 76, 66 | 57\*, 82, 38 | 41\*, 31, 32 |
| Worst window of the whole run, ms | 234\*, 76, 66 | 82\*, 82, 38 | 62\*, 33, 32 |
| Worst window while rewriting, ms | 234\*, 76, 66 | 41\*, 39, 38 | |
| p99 over the rewrite, ms | 152\*, 40.6, 37.4 | 40.4\*, 37.5, 36.5 | |
| p99 of the whole run, ms | 140\*, 37.9, 35.2 | 59.0\*, 34.8, 33.0 | 48.1\*, 30.0, 30.4 |
| Slowest command, ms | 447\*, 143, 133 | 214\*, 131, 69 | 97\*, 57, 55 |
| Price change, s | 1.85\*, 1.43, 1.42 | 1.12\*, 0.81, 0.80 | |
| Rewrite, from activation, s | 55.5\*, 34.7, 34.6 | 15.8\*, 15.3, 14.9 | |
| Cores of all replicas | 16.5\*, 17.3, 17.5 | 15.5\*, 15.8, 15.8 | 15.3\*, 14.9, 14.6 |
| Cores of the drill | 5.1\*, 5.3, 5.4 | 5.1\*, 5.2, 5.2 | 5.5\*, 5.4, 5.2 |
| A replica's memory, GiB | 3.2\*, 3.1, 3.1 | 3.4\*, 3.5, 3.6 | 3.1\*, 3.0, 3.0 |

- **Met in every run:** a rewrite in 20 s, no command over 400 ms, none refused, and 4 GiB.
- **Met in the median:** a worst window of 70 ms (57, and 82 at worst), and a price change in 1 s (0.81, and 1.12\* at worst).
- **Missed:** a worst window within 1.2 times the control's. Over whole runs it was 1.32\*, 2.48 and 1.19 times.

The starred runs waited over 500 s for the host. The second run's 82 ms is one window, from 45 to 50 s, about ten seconds after its rewrite ended. Its other windows were within 39 ms.
The host was quiet, and the load was at most 21 ms late. An earlier run had 113 ms at the same place, so it may not be chance. It was [traced later](the-lone-slow-window.md).

## Saturation

At 6ddf34c0: `drill workloads/saturate-5m.json --rate-scale 1.5 --json`, uncut. No run had a violation, an election, a refusal or an unanswered command.

| | 1.2.0 | Now |
|---|---|---|
| Thousands of answers a second, from 10 to 20 s | 111\*, 175, 179 | 228\*, 241, 250 |
| The same, at the overload's worst | 88\*, 168, 172 | 223\*, 226, 233 |
| The same, at the run's best, as the backlog drained | 196\*, 232, 237 | 269\*, 300, 299 |
| Slowest command, s | 36.9\*, 25.2, 24.4 | 18.1\*, 15.4, 15.1 |
| p99 over p50, in the overload | 2.1\*, 2.0, 2.0 | 2.0\*, 2.0, 1.9 |
| The least served client over the mean, in the overload | 0.83\*, 0.72, 0.80 | 0.86\*, 0.83, 0.86 |
| The same, in the worst single window | not reported | 0.47\*, 0.57, 0.52 |
| Rewrite, from activation, s | 58.3\*, 48.7, 48.0 | 39.6\*, 36.6, 36.2 |
| Cores of all replicas | 19.3\*, 21.1, 21.3 | 20.8\*, 20.4, 20.4 |
| Cores of the drill | 4.1\*, 4.3, 4.3 | 4.4\*, 4.3, 4.4 |
| A replica's memory, GiB | 4.05\*, 3.94, 4.00 | 4.13\*, 4.27, 4.08 |

- **Missed:** 1.75 times the answers of 1.2.0. The medians give 1.37 times, and the two quiet pairs 1.37 and 1.39.
- **Missed, by both releases:** answers within 10% of the best rate throughout an overload. Ours fell to 83\*, 75 and 78% of it, and those of 1.2.0 to 45\*, 73 and 73%.
- **Missed:** 4 GiB for a replica, by up to 7%, though that target was set for a quarter of this load.
- **Met:** a p99 within 3 times the p50.

## The state machine alone

At 977b333b and level 4, against 1.2.0 at level 3 with the benchmark of e43d907a. The two cases ran at the same time, on both sides:

    taskset -c 16-23 go test ./internal/proof/replay -run '^$' -bench 'Machine$' -benchtime 1x -accounts 30000000 -steady 1000000 -level 4 -workers 8
    taskset -c 0-15  go test ./internal/proof/replay -run '^$' -bench 'Machine$' -benchtime 1x -accounts 30000000 -steady 1000000 -level 4 -workers 16 -transfers 0.5

The figures cover a whole rewrite. Each case gave the same chains and digests in all three runs. Those of two levels cannot be compared.

| | 1.2.0 | Now |
|---|---|---|
| **8 workers:** thousands of calls a second | 326\*, 355\*, 523 | 583\*, 838, 776 |
| Processor µs a call, with the sweep | 17.3\*, 15.5\*, 11.2 | 13.2\*, 9.3, 10.0 |
| Rewrite, s | 65.0\*, 59.7\*, 40.5 | 36.3\*, 25.3, 27.3 |
| Memory at its end, GiB | 14.9 | 13.4 |
| **16 workers, half the calls on two accounts:** thousands of calls a second | 167\*, 186\*, 237 | 554\*, 887, 791 |
| Processor µs a call, with the sweep | 19.5\*, 16.5\*, 13.3 | 25.0\*, 17.3, 19.4 |
| Rewrite, s | 112.3\*, 100.9\*, 79.4 | 33.9\*, 21.2, 23.8 |
| Memory at its end, GiB | 15.2 | 13.6 |

The host fell quiet in the middle of the second pair. So the medians, which give 2.2 and 4.3 times, flatter us, and only the first and third pairs are fair.

- **Not shown:** 1.75 times on 8 workers. The disturbed pair gives 1.79\* times, and the quiet one 1.48. Our best run is 1.60 times the best of 1.2.0.
- **Met:** twice on 16 workers with half the calls on two accounts. Both pairs give 3.3 times, for 29 and 47% more processor time a call.

## Saturation against 59e87485, and longer blocks

The 1.37 times above is no better than the 1.41 that we had before the latest savings. So bc89815a took turns with 59e87485, which lacks them.
Each of its runs was followed by one with `workerBlock` at 1,024 and not 256, in `internal/machine/block.go`. No run had a violation, an election, a refusal or an unanswered command.

    jq '.accounts=2000000|.duration_s=15|.rate=[{at_s:0,per_s:60000},{at_s:2,per_s:360000}]|.events=[{at_s:1,upgrade:"v3"}]' workloads/saturate-5m.json >short.json
    drill short.json --json

| | 59e87485 | bc89815a | With longer blocks |
|---|---|---|---|
| Thousands of answers a second, from 5 to 15 s | 150\*, 236, 255 | 237\*, 234\*, 266 | 214\*, 251\*, 276 |
| Slowest command, s | 17.3\*, 7.0, 5.9 | 6.9\*, 6.7\*, 4.8 | 8.7\*, 5.8\*, 4.5 |
| Cores of all replicas | 18.5\*, 20.6, 21.3 | 21.0\*, 21.3\*, 22.1 | 20.4\*, 21.8\*, 22.0 |
| A replica's memory, GiB | 3.2\*, 2.7, 2.7 | 2.7\*, 2.4\*, 2.4 | 2.7\*, 2.6\*, 2.6 |

The last two columns share each count of the host's waits. The first run of 59e87485 waited 191 s, and says nothing. In the other two pairs, bc89815a answered 1% fewer and 4% more.
Longer blocks gave 10% fewer, 7% more and 4% more. Rates rose as the runs went on, and the order was fixed, which favours the later columns. **So neither gain is shown.**

## A hundred million accounts

At 8bd63eaa, once\*. The host kept our cores waiting for 1,750 s of an 11-minute run, so we cannot tell its share of the waits from ours. Release 1.2.0 cannot hold this state.

    jq '.duration_s=205|.rate+=[{at_s:200,per_s:1000}]|.events+=[{at_s:200,fault:"kill",target:"all",for_s:1}]' workloads/national.json >restart.json
    drill restart.json --voters 1 --shared-cores 16 --json

- **The drill failed the run,** for two alarms from 91 to 95 s, in the surge. One said that two snapshots and the log needed 82.0 GiB of a disk that allowed 76.8, with 55.9 free.
  The other said that new records were refused, and that a migration that adds bytes pauses. Both ended by themselves. We have not traced why they lasted only four seconds.
- No answer or account was wrong. Of 76.5 million commands, 6 were refused, and 19,069 were unanswered, all in the two windows around the kill.
  Of those, 13,484 may have run, so 13,203 accounts could not be compared.
- **Met:** the voter served again 106 s after its restart, against 120 s. It was killed in mid-rewrite, and came back to no load.
- **Met:** 39.4 GiB, against 48.
- **Missed:** at 300,000 a second, the windows had a p99 of 0.26 to 10.2 s before the surge, and 0.12 to 14.5 s after it. The aim is 50 ms. The load itself was up to 2.7 s late.
- **Missed:** in the surge to 600,000, windows answered 278,000 to 792,000 a second, and the slowest command took 16.9 s. The aims are 2% and 500 ms.
- The rewrite took 285 s, against 5 minutes. That includes the 107 s for which the voter was away, and its end had no load. The price change took 1.9 s.
