# No call waits for the compiler

## The problem

The machine asks for a module when a command needs it. If that is not compiled, every later command waits, for 1 to 11 s, and usually at all the voters at once.
A model's stress test of release 1.4.0 made two such stops repeat, and saw a third thing go wrong once:

| Steps | In 1.4.0 |
|---|---|
| Voters restart, and a rollback goes to one that did not | All calls stop for 5.6 to 8.3 s, with rules of 6 to 11 MB. This was the unexplained wait of 9 and 14 s |
| A version fails its probation and stays, another follows, and one call fails | All calls stop for 5.8 to 11 s |
| Seven dry runs, a rolling restart and a rollback | The rollback waits behind the abandoned modules, and times out |

The cause was that five places each had their own idea of what may run: what to keep, what to compile ahead, what to compile before serving, what a replay keeps, and what stays unpacked.
Listing every load in the machine, and asking of each who had compiled its module, showed more ways in:

- A second rollback straight after the first, or a second probation that fails after the first.
- A scheduled module at a restarted voter, which served before it had compiled that.
- A vote of `ready` that outlived the process which cast it. After a dry run and a rolling restart, the upgrade itself found a ready majority, and none of those had the module.

## The design

`Catalog.Needed` is the one list. It has the running pass, the active version, the schedule, the versions with timers left, and the *way back*: what one rollback after another
would bring in, for at least two steps, and on to the first proven version. Each probation's referees lie on that way, whatever the active version's verdict is.

- A replica serves only once it has tried them all. It begins when it has read a snapshot's header, so it compiles while the records load, side by side, with a core and a GiB for each.
- While it serves, it chooses one module at a time: the needed ones, and then the staged ones, the newest first. So it votes only after the needed ones.
- A restarted voter withdraws its `ready` until it has compiled the module again. Level 5 already had that word, for hosts that had been incapable, so no format changes.
- A third rollback in a row is held until its rules are compiled at the replica that took it, and as long again for the others, up to 2 s.

| Other options | Why not |
|---|---|
| Voters report what they have compiled, and a rollback waits for a majority | It needs a new packet, so it does nothing at level 5, and nothing for a probation, which cannot wait |
| The client stages the earlier module, and awaits votes | It slows every rollback, and would not cover one over HTTP or by a probation |
| Compile all staged modules before serving | Up to eight more compilations at each restart, for modules that will seldom run |
| Keep the whole way back | Every save under `dev` adds an unproven version, so a restart would compile dozens. Four at each end are kept, and fewer below 8 GiB |

## What it costs

A restart compiles three modules where it compiled one. A lone voter with three versions of 2.4 MB and almost no records was restarted alternately with each binary, on four cores that other programs kept busy:

| | Seconds until it served |
|---|---|
| Release 1.4.0 | 1.21, 1.46, 1.03 |
| Now | 1.78, 1.75, 2.15 |

A large state should hide that behind its load, and one core should take three times as long. Neither was measured. A replica also keeps one more module, of about 100 MB.

## What holds it

`TestNoCommandRunsAModuleThatWasNotNeededInTime` takes a machine through random upgrades, repairs, schedules, jobs, timers, probations and rollbacks, at each level that is served.
Its host lets go of a module as soon as the list allows, and fails any load of one that it lacks. `TestNoReplicaThatServesWaitsForTheCompiler` does the like with whole replicas, slow compilers and restarts.
The first fails if the way back is cut to two steps, or to the first proven version. The second fails if a replica serves early, or keeps its old votes.

## Observers that were late

About one seed in a hundred of the second test found an observer that compiled at an activation. Its voter had the module already, so it voted before the observer could say that it lacked it, and its ten seconds of grace had run from the earlier compilation.
A voter that feeds observers now holds its vote for half a second from the staging, and the grace runs from there. A rollback that is held waits for observers too. That part came from reading, and no seed showed it.

## What is left

- A voter that is slower than the majority, and misses the upgrade's grace, still compiles at the activation. So does an observer that has just restarted, since it has no vote to withdraw. Each holds up only its own callers, which move on.
- More than eight unproven versions in a row, or fewer on a small machine, can fail their probations faster than those in the middle are compiled.
  In the simulator, eight wait for nothing, and twelve hold up every voter four times. That is a known issue. A probation cannot be held back, so the only cure within the format is to keep every such module, without bound.
- A restarted voter withdraws its `ready` only once it serves, though it attests before that. An activation in between counts on it, and calls wait if the majority needs it. This was found by reading, and has no test.
- After a rolling restart, an upgrade to the oldest of eight staged modules waits until the voters have compiled the other seven. Calls go on.
