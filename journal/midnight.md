# Midnight: Lanterna's v6, and drilling steps

**The problem.** Timers, jobs and events had been tested one meeting at a time. Nothing had yet run a business on them, or shown that five million renewals at one instant each happen once, at the right price, without slowing calls.

## The rules

| Question | Chosen | Rejected |
|---|---|---|
| Where a plan and a SIM live | Tables of their own, so v5 to v6 rewrites nothing | A fourth layout, which costs a migration and cannot be rolled back |
| How payments note activity | v6 wraps the old methods, and reads what was taken from their replies | A hook in each method, which v1 to v5 would pay for. Reading the record again, which the costliest request has no fuel for |
| Who looks up an IMSI | The rules, in the command that charges | The gateway, with a second round trip, and a swap that could fall between the two |
| What a swap does to running sessions | The old SIM may report for an hour, and is granted nothing | Deleting its row at once, which loses the last report of each session |
| What the wrong rewrite loses | `data_used`, which charges go on changing, so the mend must add two rows | A field such as the address, for which copying the old row back would pass |

The fuel of `usage`, `charge` and `topup` is the same before and after: 10,337, 8,771 and 6,230 in v1, and 10,985, 9,354 and 6,581 in v5. In v6 it is 13,057, 11,374 and 8,542.

RULES.md came first, and the model shares no code with the rules. But v6's part of each has one author, so they guard against slips, and not against a misreading of the page.

## Getting five million timers set

A midnight must be fixed before the timers can be set, and so before anyone knows how long that takes.

| Option | Why not |
|---|---|
| A job | At 50,000 steps a second, it takes 100 s |
| `subscribe` for each account | Five million commands and receipts, before the load begins |
| A time allowed in the workload's file | It fits only one machine |
| **`enrol`, 32 accounts at a time, allowed as long as opening them took** | It ended with 6 s of 16 to spare |

## Checking them

The model runs each step on every account at its instant. The cluster runs it whenever a call or a wake arrives, so their indexes cannot be compared.
What must agree is each key's sequence, which the drill keeps as a count and a running hash: 16 bytes an account on each side.
The final reads would run any step that the background had missed. So the drill first waits for the background, and stops its reader of the feed.

Our wrong guess was that a scheduled version takes an index, as any other activation does. It takes none, and the first run reported a shared index.

Thirteen faults that are planted in a history are each caught (`TestPlantedFaultsOfStepsAreCaught`). We also planted one in the product: a scheduled version that owns its timers from 1 ns too late.
The small trial then gave all 20,000 accounts a wrong trail, and 19,778 wrong answers.

## Figures

Seven voters and the drill share a virtual machine of 32 cores. Each run has 5 million accounts and 60,000 calls a second, and every answer, account, step and event was right.
The load was cut from 110 s to 90 s, so in two runs the last renewals came after it. Two controls had only 60 s.

    go run ./cmd/drill workloads/midnight.json --json      and with --no-faults, or --no-events

| Run | Worst window | Median window | p50 | Renewals took | A replica's cores, and GiB |
|---|--:|--:|--:|--:|--:|
| Control, 60 s, while the host withheld 166 processor-seconds | 197.1 ms | 43.6 | 21.1 | | 2.28, 3.5 |
| Renewals, while it withheld 70 | 43.9 | 36.7 | 20.5 | 78.6 s | 2.60, 4.0 |
| Control, 60 s | 37.2 | 29.5 | 16.4 | | 2.26, 3.1 |
| Renewals, and the leader dies | 172.5, with a gap of 314 ms | 35.8 | 19.0 | 83.8 s | 2.65, 4.6 |
| Control | 152.1 in its first window, and then 35.7 | 30.2 | 16.8 | | 2.32, 3.3 |
| Renewals, while it withheld 272 | 114.7 | 41.4 | 23.6 | 94.3 s | 2.42, 4.2 |
| Control | 31.9 | 29.6 | 16.4 | | 2.19, 3.3 |
| Renewals, while it withheld 22 | 63.7 | 34.6 | 18.5 | 74.6 s | 2.56, 4.0 |

The host withheld under 6 processor-seconds in the other runs. The two slow controls were each the first run on a new machine, and slowest in their first window.

**The target of a worst window within 1.25 times the control's is not shown.** Against the quiet control on the same machine, the three runs give 1.18, 3.60 and 2.00. Their median windows give 1.24, 1.40 and 1.17.
Other tenants disturbed all three, which may explain the slow windows, but we did not trace those. Even without them the margin is thin: 50,000 steps a second add 5 to 7 ms to the usual window.
The next thing to try is to have steps give way sooner, with a lower `feltBusy` or `feltWait` in the governor. That would make the renewals take longer.

The way back was run with 5 million accounts and three voters on 16 busy cores, with the load cut to 50 s. The wrong rewrite took 29 s and the mend 16 s, and a replica needed 5.1 GiB.
All 3 million answers and all final accounts were right.

## Again, for release 1.3.0

At commit 1e7f4edc the control and the renewals took turns on one virtual machine of 32 cores, in the order below. The load outlasted the renewals each time. No run had a violation, a refusal or an election.

    jq '.duration_s=95' workloads/midnight.json >W.json
    go build -o drill.bin ./cmd/drill && CGO_ENABLED=0 go build -o /dev/null ./cmd/rulebook && sync
    ./drill.bin W.json --no-faults --json --report ''      and with --no-events in place of --no-faults

| Run | Worst window | Median window | p50 | Renewals took | A replica's cores, and GiB | Processor-seconds withheld |
|---|--:|--:|--:|--:|--:|--:|
| Control | 150.5 ms in its first window, and then 38 | 30.8 | 17.3 | | 2.34, 3.3 | 16.5 |
| Renewals | 35.7 | 32.9 | 18.8 | 74.6 s | 2.57, 3.9 | 7.8 |
| Control | 32.9 | 28.6 | 16.3 | | 2.27, 3.3 | 2.6 |
| Renewals | 38.9 | 34.6 | 19.8 | 77.9 s | 2.63, 4.0 | 13.0 |
| Control | 33.5 | 29.1 | 16.6 | | 2.39, 3.3 | 4.0 |
| Renewals | 36.6 | 34.4 | 19.8 | 77.4 s | 2.69, 4.0 | 10.0 |

**These runs meet the target of 1.25 times.** Against the best control, their worst windows give 1.09, 1.18 and 1.11, and their median windows 1.15, 1.21 and 1.20.
The host was far quieter than before, and we ran no older commit on it, so this shows no gain in the product. Once more the first run on a new machine had a slow first window, despite the `sync`. We did not trace it.
