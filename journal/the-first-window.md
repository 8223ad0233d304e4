# The window in which an upgrade begins

**The problem.** In `rewrite-5m.json` the worst window was always the one in which a new layout began: 62 to 75 ms, against 30 to 40 for the others. A price change took 1.4 s.

A trial build logged, for each 100 ms, the clients' waits by site, and each replica's processor time, page faults, collections and longest jobs. It also saved Go's execution trace.
All runs have seven voters, 1,000 clients and 60,000 commands a second. **Their answers were not checked,** to fit in more of them, and the rest of the system got faster between them.
*Quiet* runs had an idle machine of 32 cores, 5 million accounts and 35 s of load. The others shared a busy one, so they show causes and not figures.

## Four causes

| Cause | How we knew | Cure | What it gained by itself |
|---|---|---|---|
| Every stream sent the new description, 19 KB, ahead of its next answer | At the activation the *clients* ran 44 to 174 ms late. That is 19 MB in 20 ms, which each copied five times | It is compressed once, for clients that ask, and parsed once in a process | Quiet, two upgrades each: clients ran 26 and 34 ms late before, and 2 and 5 after |
| A sweep's first step lent 16 MB at once | Every worker of every voter converted flat out, just as all calls converted their records too | The lead grows with what has been passed | Quiet: the activation's worst 100 ms had a p99 of 100 ms before, and 49 and 57 after |
| The collector was put off during a compilation | The heap grew by 200 MB of fresh pages, at about 15 µs each in a virtual machine. Compiling took 0.95 s, against 0.45 s on a heap that was backed. Then six voters collected within 200 ms | It is no longer put off | Quiet, once each: the price change's window fell from 51 to 41 ms, which is within the noise |
| A module was rewritten twice, once only to screen it | The worst 200 ms followed the last chunk. Screening took 50 to 100 ms, and 53 MB | [Loading](lean-modules.md) now screens it | Not measured by itself |

With all four, the second in which v3 is staged, compiled and activated has a p99 of 37, 33 and 33 ms in three quiet runs. That is lower than the seconds of the sweep that follow, so [the sweep's pace](the-sweeps-pace.md) now sets the worst window.

## A price change

| Wait | Before | Now |
|---|--:|--:|
| Staging 26 chunks. They left every 6 ms, and now every 3 | 170 to 200 ms | 100 ms |
| Screening | 50 to 100 ms | none |
| Compiling, on the slowest voter | 0.9 to 1.2 s | about 0.6 s |
| The last vote, a look at it, and the activation. Looks rested for 10 ms, and now for 2 | 95 to 170 ms | 45 to 60 ms |
| **In all, in quiet runs** | **1.38 to 1.75 s** | **0.73, 0.83 and 0.79 s** |

On a host that took a core and a half from the machine, one upgrade took 0.94 s and another 1.42 s.

## What gained nothing

| Trial | Result |
|---|---|
| Compiling on a thread of low priority | While compiling was slow, windows of 44 and 55 ms against 53 and 72. Afterwards, 33 and 37 against 31 and 37. It would also starve an emergency upgrade in an overload |
| Asking the kernel for time slices of 0.2 ms | A p99 of 65.6 ms against 67.5 in a fast sweep, and 62 against 49 in a slower one |

Each was a few lines in the trial build, and was not committed.

**Wrong guesses.** We suspected instances that start on the execution lane, but they were made ahead already. We meant to convert busy records before the activation.
Converting on touch costs about a twentieth of a core, and the longest turn at an activation is about 10 ms, once, so we did not build that.

**What is left.** The first upgrade after a start still has a second of about 40 ms. The log's sync takes up to 25 ms during its chunks, and a collection holds up one voter for 10 to 25 ms.
