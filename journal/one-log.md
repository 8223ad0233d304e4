# Why the ledger is not divided

Every replica holds every record and runs every command, so one machine bounds a ledger. We are heading for 400 million accounts at a million commands a second. We designed and prototyped a ledger of many logs, called *cells*, had the design attacked, and **decided not to build it.**
It would end the promise that the rules change at exactly one index, and the loss of one cell could cost the other cells their answered calls.

The prototype is commit e0316878, on top of release 1.4.0. It runs real machines and Lanterna's rules in virtual time. Its commits are modelled and nothing queues for a processor, so real tails would be longer. Each figure is one run of about two seconds.

## The design

A hash gives each key a cell, and each cell is a whole cluster. Cells exchange numbered letters through their logs, so each letter acts once and no process drives a call.
A call that needs keys of several cells makes a *trip*: it borrows each entry on its way, runs at its busiest key, and sends the entries home. Nothing waits for a lent key. The call is refused as busy, and tried again.
An upgrade is a barrier: all cells stop lending, agree, and activate as of one logged time. A cell is split by copying it and comparing sums at a barrier.

| Other designs | Why not |
|---|---|
| Moving entries for good | Random transfers have no locality, so every key ends up in a directory |
| Messages between rules | Rules must be rewritten, and a transfer is seen half done |
| One order, with divided execution | The one log fills near 840,000 a second, by estimate, and one lost part stalls the rest |

We measured the remaining ones on 16 cells of 62,500 calls a second each, with 3% transfers and one pooled account. A call is *lost* if it is still refused after two seconds.

| Design | Commands for each call | Across cells, p50/p99 in ms | If a third of the transfers pay the pool |
|---|--:|--:|--:|
| **Trips** | 1.07 | 39/51 | 0.8% of its calls lost |
| Borrowing for the caller's cell | 1.09 | 39/51 | 99.6% lost |
| Optimistic two-phase commit | 1.18 | 27, and 2.4% lost | 47% lost |
| Two-phase commit with locks | 1.70 | 27, and 1.6% lost | 99.3% lost |

Calls within one cell took 14/25 ms. The overall p99 rose from 25 ms to 28 with 1% transfers, to 44 with 3%, and to 67 with 12% and leaders at two sites. A barrier paused calls for 26 ms, and a split for 46. A cell that was down for 1.5 s stranded 948 entries of the others.
The busiest cell had 1.24 times the mean load, so sixteen would serve about twelve times what one does. Money was conserved, and one machine that replayed the calls in order of time gave the same answers.
An exhaustive search of three cells, without clocks, visited 9.6 million states and found no violation. Removing any of 15 rules broke it.

## What the review found

It found no way for a trip to lose money or run twice. The faults were all around it, worst first:

| Finding | Evidence |
|---|---|
| One cell's outage makes a scheduled price late in every cell | With one cell away for 2.5 s, every midnight renewal cost 3.00 and not 2.00 |
| A cell that is restored from an archive a second behind no longer matches the others' letters. All must then go back to its time, which may be hours | By reading. No cure was designed |
| One stranded key shuts the Diameter gateway | With one cell of 16 down, it refused 83 to 90% of the healthy cells' requests |
| A call that needs two busy keys starves, with no fault at all | 47 of 348 requests were answered. Rules that read two shared rows would fall to about 13 calls a second |
| Retries flood the log during a barrier | A hold of 2 s raised a run of 5 s to 6.7 commands for each call |
| Bad rules cannot be rolled back while any cell is down | By reading |
| Clocks within today's limits stop upgrades | At 300 ms apart, trips took 339 ms and the upgrade was dropped |
| A retried job made the next job pay twice | It did so in the prototype. A cell's own progress must never decide a stamp |
| A restore may hold a credit without its debit, there is no one feed, and an idempotency key can be spent once in each cell | By reading |

The design expected 6,500 lines and as many of tests. The review expected 40,000 to 50,000 in all, and over 100 bugs.

## What we do instead

We make one log faster and larger. The largest carrier that we aim at needs about 50 GB at 450,000 commands a second, which one machine can hold.
If failures must stay local, separate ledgers with no calls across them are simpler: a transfer becomes a debit, an event and an idempotent credit.
If atomic calls across cells are ever required, trips are the right design. Build the routing, the letters, the barrier and the recovery of one cell first, and the trips last.
