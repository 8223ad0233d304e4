# One way in

**The problem.** Streams, HTTP/2's short way and single calls each submitted commands by a path of their own, under different limits. Measurements showed three faults.
With a timeout of 1 s, an overload collapsed. A price change in an overload took 5 to 8 s. And a name got a share in proportion to its connections.

All figures are from one machine that eight other jobs shared, and its speed moved by a third between runs. [Another entry](the-cost-of-a-message.md) has the costs and the bursts.

## The design

Every call passes through `entrance.enter`. Calls that arrived together share a ticket, which takes places and bytes from one tree: everyone, a name, a client, a connection.
The ticket is given up once its answers are written and the replica has ended it, whichever is later. So hanging up frees nothing.
That replaced `line`, `crowd`, the stream's window, `mostCalls`, `Intake.Overload` and the bypass for first commands.
The limits on sockets, the budget, the gap, and the pace and turns of requests that are not calls all remain.

| Option | Why not, or why |
|---|---|
| A real queue at the door, served in turn by caller | Not built. Its room must be pooled over a replica's clients, so a heavy client beside 500 light ones would get 500 times as much as one alone at another replica |
| Equal limits for names, divided among their clients | Not built. One monitor's ping would halve everyone else's limit at that replica |
| **Equal limits for clients, raised for a name with few, up to an equal part** | With one name it is the old rule, and the governor's reports are unchanged. Commands still wait at the leader, in the socket or in the client |

So package `fair` admits commands to the leader's queue, and reorders none. An operator's commands go to the front of that queue, with the pings by which it watches an upgrade and the voters' votes on a module.
Clients' pings do not, since clients time them to compare replicas.

**It was to be less code, and it is more.** The eleven files of the way in went from 1,365 lines to 1,685. Shares by name, deadlines, urgent commands and bundles are all new, and outweigh what went.

## Short timeouts

The Go client sent its oldest call while that had a tenth of its time left, which is 100 ms, into a wait of 300. Nearly every call that it sent then ran, and was given up.
It now gives up a held call that has under two usual waits left, if younger ones can fill its window. And a replica refuses a call whose deadline is within 1.25 times its backlog.

Three voters shared two cores, and 1,000 clients offered 180,000 commands a second with a timeout of 1 s. That is about twice the capacity. Each row is one run.

| Client | Replicas | Answers a second, in 2 s windows after the first | Unknown | Least served |
|---|---|--:|--:|--:|
| Old | Old | 75 to 3,500 | 67% | 0 |
| Old | New | 1,400 to 8,900 | 12% | 0 |
| New | New | 74,600, then 81,000 to 95,000 | 0.07% | 0.78 |

**Refusing early does not rescue an old client,** which goes on offering its stalest calls. The last row misses the aim of staying within 10% of the best rate.
Its first second of overload answered about 40,000, and it answered 48,000 a second while the three voters compiled a module on those two cores. We cannot tell how much of the rest is the host.
With a fixed capacity, in `TestTwiceTheCapacityIsServedSteadilyAndFairly`, the worst second has 97%. Without the client's rule it has 88%, or nothing where the limit is a context's, which the replica cannot see.

That run's upgrade was active after 2.7 s. At 110,000 a second from 500 clients it took 3.1 s, against 8.1 s before. We did not measure the order of the queue apart from the end of the collapse.

## What failed

- **A wider margin** (commit 79fa406e) also refused deadlines that had just passed, and reckoned with up to three times the backlog. Old clients gained nothing that we could see, and the test's worst second fell to 74%.
- **Equal parts only once a limit is used up.** The connection that asks first then stays ahead by all that falls free at once. For places we went back to keeping the second half.

HTTP/2 callers who never slow down fare as before: at worst 14,600 answers a second against a best of 18,600, and 0.89 for the least served, where the old code had 14,700, 18,800 and 0.88.

## A floor in an overload

This work dropped the floor of 4,000 unanswered commands during an overload, and left none. On starved cores a test's fifty calls then counted as an overload, and five were refused.
We first blamed the test, and a review found the cause. The floor is now 256. [Later runs](surges-and-shares.md#the-floor-of-256-unanswered-commands) with very slow rules found no harm in it.
