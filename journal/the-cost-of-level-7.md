# What the fixes of level 7 cost

Release 1.5.0 (1944ce24) took turns with fdf07417 on a separate machine of 32 cores, with seven voters. Each ran its own drill. The second has the bound on admitted work, the fixes to the probation, the clients and Lanterna, and the work that missed release 1.5.0.

    jq '.duration_s=40|.events[0].at_s=5|.events[1].at_s=15' workloads/rewrite-5m.json >rewrite.json
    jq '.duration_s=20|.rate|=.[:2]' workloads/saturate-5m.json >saturate.json      # run with --rate-scale 1.5

| Three runs | 1.5.0 | fdf07417 |
|---|--:|--:|
| Worst window, ms | 93.4, 36.0, 31.7 | 34.8, 33.5, 32.3 |
| The median floor, ms | 36.2, 24.4, 23.5 | 24.6, 23.5, 24.0 |
| p50, ms | 37.0, 18.3, 17.0 | 17.7, 17.1, 17.3 |
| Slowest command, ms | 190, 57, 48 | 78, 60, 56 |
| Rewrite, s | 26.1, 20.1, 16.8 | 17.9, 17.4, 16.8 |
| Saturated, thousands of answers a second from 10 to 20 s | 264, 278, 280 | 249, 302, 284 |

Every answer was right, and there was no election. The host took 343 s of processor time from the first run of 1.5.0, and at most 4 s from any other, so that run says nothing.
The other figures overlap, so these runs show neither a cost nor a gain. They do not time any change by itself, nor large calls, nor the gateways.

## Tests on more seeds

These ran on the code with which level 7 was opened, before the bound on admitted work.

| Test | Seeds | Result |
|---|--:|---|
| `TestNoReplicaThatServesWaitsForTheCompiler` | 300 | All passed |
| `TestStormsOnShortDisks` | 300 | One got stuck. All passed after [the fix](bugs/a-dead-voters-disk-refuses-records-for-minutes.md) |
| `TestHostsThatStallAreHidden` | 100 | One had a p99 of 53 ms, against 50. It is a known issue |

## The mirror

An independent test (a model) ran both releases' mirrors at once, on four busy cores, with PostgreSQL's syncs off. At 20,000 calls a second the median lag went from 0.60 to 0.66 s, and the longest from 1.02 to 1.18.
Catching up is 15 to 20% slower, and memory 10 to 13% higher. It writes 8 to 16% less of PostgreSQL's log.
