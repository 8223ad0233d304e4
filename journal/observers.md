# Observers, and machines of one core

The test bed is 7 voters, 93 observers and 900 clients, each on one core. A voter's load must not grow with the observers,
and a client must not be able to tell an observer from a voter, but for a few milliseconds.

## One replica, two roles

Execution, snapshots, repair, intake and health are shared. What differs sits behind `orderedLog` and `role` in `replica/role.go`.

| Option | Why not, or why |
|---|---|
| Raft learners | The leader sends each its own copy of the log, and joining changes the voters' configuration |
| Feed batches on append, with every attestation | Saves a hop's wait, but brings rewinds and seven streams of attestations to every observer |
| **Feed only released batches, with the voter's seal** | One packet holds the commands and the proof. All that flows down is final, so any parent will do, and the tree's shape cannot break a promise |

An observer passes seals on as it got them, and never makes one. So a parent and a child with the same bug cannot confirm each other,
and a feed does not wait for the parent's execution. Its log is synced four times a second, since nothing waits for that.
Its messages are a type of their own, and a voter drops any parcel from below that holds [anything but calls and pings](attacks.md#what-got-through).

Parcels keep the term that their sender chose, so the rule that a parcel reaches the log at most once needed no change. An observer takes the term from its own log.

## The tree

A voter feeds 2 observers of its site, the leader none if a neighbour can, and an observer 8, or 6 on one core. Each may also feed one guest from a site
without a working voter, and sends that site's other observers to the guest. We did not gossip a list of observers:
it costs the square of their number, and `status` can walk the tree. One number, the age of the last word from a serving voter,
detects a dead parent, a slow one, a cut-off site and a cycle alike.

In the simulator:

| | |
|---|---|
| The leader's packets a second at 1,000 commands/s, with 0, 10 and 93 observers | 13,390, 13,409 and 13,524 |
| Snapshots that voters send when 93 start empty | 12 of 93 |
| Until all of 60 observers answer, after a parent or a voter dies in silence | 640 to 651 ms |
| The same, after the leader dies | 303 ms |
| 1,000 observers, 10 seeds with about 150 faults on observers each | All passed. Voters sent 13 to 28 snapshots |

    go test ./internal/proof/sim -run 'Fleet$' -observers 1000 -fleets 1      # about 4 GiB

Our first tree grew 9 deep at a site with no voter, because only voters announced free places. Guests now do too, and the simulator requires 5 or less.

With real processes (`drill workloads/observers.json --observers 93`: 900 clients, 2,000 commands/s), on 32 cores that other work kept at a load above 100:
no violation, nothing unanswered, and 93 of 93 agreed. The tree was 2 deep, and crossed no site.

| Fault | Longest wait |
|---|---|
| The leader killed | 288 ms |
| The busiest observer wiped, paused, or made to miscompute | 372, 674 and 122 ms |
| A follower killed | 339 ms |
| A site cut off | 1,062 ms |

The worst wait of that run, 3.2 s, came while 100 replicas compiled the module at once on those cores. The load generator was itself 2.2 s late.
In an earlier run it was 7.1 s: the observers took themselves for one-core machines, compiled at a low priority, and were not ready at the activation.

An observer that is still compiling at the activation holds up its clients. So a voter holds its own verdict for up to 10 s while any observer beneath it compiles.

## One core

Go lets a goroutine keep the processor for 10 ms, and a command passes through several goroutines on several machines. So on one core compiling and
writing a snapshot run on threads of their own at niceness 10 (`node/yield.go`). The rest is in `replica/pace.go`. We chose these values by reckoning,
and had no quiet core to tune them on.

Seven voters and three observers, each confined to a core that other work also used, with 5 million accounts at 10,000 commands/s, through two upgrades and the leader's death:

| | |
|---|---|
| A replica's peak memory and disk | 2.69 GiB and 2.4 GiB |
| The busiest replica | 0.52 cores; an observer 0.38 |
| Elections for silence, other than the kill | 0. The lead was handed over four times during the load, each because the leader judged itself unfit; we did not find out why |
| Worst window's p99 | 1,020 ms, which says more of the shared cores than of us |
| The rewrite under load | 15,000 records a second, which would take 330 s |

We had guessed that the sweep would rise above its floor. It never did, so a small machine's floor is now 20,000 records a second. [Real machines](one-core.md) then changed several of those values.

## 900 clients

A client's search used to court every replica, which in an outage is 90,000 connections. It now courts seven at a time.
With 900 load processes of one client each, 30 replicas and 1,000 commands/s, killing the leader took the connections from 2,011 to 2,028,
and the longest wait was 82 ms. The checker used 8% of a core during that load. A whole drill of 5 million accounts and 2 million commands peaked at 1.5 GiB.

At 10,000 commands/s those 900 processes starved 12 replicas on the same overloaded machine, and waits reached 36 s. Every answer was still right.
