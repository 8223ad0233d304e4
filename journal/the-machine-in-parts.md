# The machine in parts

**The problem.** Package `machine` had 80 files, and `Machine` had 191 methods, any of which could change any field. Four things made it hard to change.

- The struct `upgrades` held the versions, but also the voters, revocations, relays, quotas, trusted callers and Kafka's notes. `Catalog` was a second copy of it, for other packages.
- `Command` was one struct of 36 fields for 25 kinds, and only a comment said which fields counted. `Kind.steers` was `k >= Rollback` with three exceptions, so each new kind steered unless somebody thought about it.
- A handler refused its command by writing to a receipt in the machine, and returning false. An activation was a chain of such checks. It could be tried only on a machine, so the rehearsal built one with a table of one dummy record.
- The probation of level 5 embedded the worker, and used its transaction and its settler directly. Whoever changed the execution of calls had to understand a shadow that only old logs need.

## The design

Each package imports only those below it.

| Package | Owns | Files | Lines |
|---|---|--:|--:|
| `machine` | Executing calls and steps, the counts of a probation, the digest, the undo log, snapshots | 47 | 6,140 |
| `level5` | The probation of levels 1 to 5, and its shadow | 7 | 971 |
| `lifecycle` | The catalog: staging, votes, versions, the schedule, verdicts, the registry, passes and jobs | 25 | 3,452 |
| `command` | One type, encoder and decoder for each kind of command, and one table of their traits | 8 | 774 |
| `settings` | The level, limits, ceiling, voters, patience, revocations, trust, relays and outlets | 8 | 953 |
| `refusal`, `codec` | A refusal as an error, and the fields of encodings | 3 | 213 |
| All | | 98 | 12,503 |
| `machine` before | | 80 | 11,461 |

The counts leave out tests. `Machine` now has 135 methods.

**Settings and catalogs are immutable values.** A command is a function from one to the next, such as `Catalog.WithActivation`, which returns a refusal as an ordinary error.
So a refused command cannot have changed anything, and no handler needs a machine. What the catalog must know of the rest of the state fits in a `lifecycle.Turn`: an index, a time, two counts of entries, a probation's tally, and a way to load a module.
`upgrades` and `Catalog` became one type.

**A probation is split where it changes.** Its terms and verdict change a few times for each version, and are in the catalog. Its counts change with every call, and stay in the machine. `machine/probation.go` keeps the two in step.

**Level 5 runs rules through an interface,** `level5.Executor`, which one file of the machine implements. New work on execution must keep that file's answers the same, and need not read the shadow.

**What it cost.** The code is 1,040 lines longer. Those are imports, comments on names that are now exported, 25 small types in place of two switches, and the executor. The catalog also has 80 exported methods. Most are queries that the executor or the status needs, so that interface is safe but not narrow.

## Options that we rejected

| Option | Why not |
|---|---|
| Regroup the files, and keep one package | Nothing would stop a handler from reaching into a worker, which is how the knot formed |
| Keep the settings beside the catalog, and not in it | The digest hashes the two together, and nearly every check of a version reads the level or a limit. Each worker and each undo log would need two pointers |
| Let `lifecycle` change the machine through an interface | That keeps the changes in place, and so the question of what a failed command has left behind |
| Put each handler on its command's type | `command` would then import the machine, and so would everything that only encodes a call |
| Parse a call into a `Command` | To store a call in an interface allocates. The machine works from an `Envelope`, which points into the log, and the server encodes with `AppendCall` |
| Freeze a copy of the whole machine for levels 1 to 5 | This release serves level 5 beside 1.4.0, so that copy would be live code, and each fix to speed would be needed twice |
| Protobuf for the settings | It changes every digest, and the old encoders would have to stay |
| A package for the workers, apart from the blocks | A draft's fields are laid out by which core reads them. An interface between the two would be on the path of every call |

## Overrides and archives

**An override's nine loose fields are now three values,** `plan`, `campaign` and `vainEras`, and `founding.go` names the founder's three states with the function that enters each. A note on an era is a fact and an era.
Its bits, which 1.4.0 must still read, are known only to the two functions that save and load it. We rejected one enumeration of all states: a founder may plan a second era while its first campaign is still open, so the states overlap.

**Archives are still tracked in three places:** the state, each replica's file, and the voters' gossip. The plan was to log each archiver's position, and delete the other two. But level 5's state has no positions, and this release serves level 5 beside 1.4.0, which reads that file and that gossip.
So logging positions now would make a fourth place. It can be done by the release that stops serving level 5.

## How we knew that nothing changed

Before the first edit we built the tests of `machine`, `proof/levels` and `proof/replay` with a probe, by `go test -overlay`. For each machine, it hashed every encoded command, the chain after it, the wording of each refusal,
and the whole header of a snapshot after every command that ran no method. That gave 5,302 histories, at levels 1 to 6.

After the split, 5,240 were the same. Two belong to tests that moved to `lifecycle`, out of the probe's reach. The other 60, at levels 5 and 6, vary from run to run, and the 30 at level 5 were seen to do so on the old code too.
The same probe found no difference in any of the 839 machines of the simulator's short tests and `TestSteps`. The fixtures of levels 1 to 5 replay to their seals, as do the states that 1.4.0 wrote in the middle of probations.

A script rewrote about 600 literals of `Command`. It put the header's fields before the body's, which changed the order of the random draws in two seeded generators. No test would have failed, so we searched for that, and put the order back.

`BenchmarkMachine` ran with 100,000 accounts and one worker. The host was overloaded, so the old and the new binary ran at the same time on one core, where they met the same noise. The table gives the new processor time for a call, as a share of the old.

| Level | Pairs | Steady | During a rewrite | Allocations in 700,000 calls, old and new |
|---|--:|---|---|---|
| 5 | 3 | 0.99 to 1.00 | 1.00 to 1.01 | 2,082,770 and 2,083,320 |
| 6 | 6 | 0.97 to 1.01 | 0.97 to 1.03 | 2,083,150 and 2,083,690 |

Each pair ended with the same digest. Nearly all those allocations are the benchmark's own, and `TestCallsDoNotAllocate` still holds. The first runs showed one more for every call, which was the benchmark storing its calls in `Command.Body`.
A command that is no call, wake or ping is now decoded twice, once to check its form and once to carry it out.

## A second check, by a model that wrote none of it

It read the old and the new handlers, decoders and shadow side by side, and found no change of behaviour.

**The histories that vary are no fork.** In two runs of the package's tests, 58 of 5,417 machines were given different input, all in `TestATurnThatFindsNoMemoryRunsAgainWithTheSameResults`.
Its loader fails at random, and it uses up to four workers, so different turns are undone and run again. Every machine, those included, ended with the same digest and chain in both runs.

**The new machine ran in one process beside the old one,** which was the one from just before the split in half of the histories, and that of 1.4.0 in the rest. They got the same random commands of every kind, at levels 1 to 6, or 4 and 5 for 1.4.0.
Some commands were cut short, lengthened or had a bit flipped. Both machines were rewound at random, and restored from each other's snapshots. The harness needs a copy of each old tree, so it is not kept.

| What was compared | How many | Differences |
|---|--:|--:|
| Histories, by each receipt with its wording, each halt, and the digest and chain after each batch | 460 | 0 |
| Snapshots, byte for byte, in the 360 of those that had no failing loader | 5,472 | 0 |
| Halts when a module could not be loaded, in the other 100 | 304 | 0 |
| Catalogs, field by field, between their first use and the end of the history | 20,196 | 0 |

At first the halts on a failing loader differed in their wording. The two machines had different numbers of workers, and so had to load different modules. With one worker each they agreed.

`rolls/probation-beside-1.4.0.txtar` keeps the same check on the real programs: voters of both releases go through a probation, a job, a rollback, a schedule, a rewrite and its repair, and then agree on a digest.
