# Old levels are read, and not served

**The problem.** Release 1.2.0 served at three format levels, beside programs of two earlier releases. Nineteen of its 61 known issues could arise only there, and each fix needed a second half for the old levels:
a longer life in place of a receipt's grace, a guard at the client port in place of one in the sandbox, a refusal in place of a better rollback. The name `Mended` stood for twenty unrelated behaviours.
Stored data is another matter: a folder, a backup or an archive of any level must open, and replay to the digests that it had.

## The options

| Option | Result |
|---|---|
| Set the lowest level to 3 | Tried in a design review. Even the fixture of level 3 failed to load, since its snapshot is of level 2. The tests of levels 1 and 2 looped from that constant, and silently stopped running |
| Raise each folder offline | The logs end at different places, so the raise would fall at different indexes. Not built |
| Refuse old folders, and send the operator to 1.2.0 | A backup outlives its binary. Not built |
| Replay at the stored level, refuse callers, and have the leader order the raise | Chosen. It is one file, with no new command and no new packet |

So there are two constants, `LowestRead` and `LowestServed`, and [a table](../internal/release/behaviours.go) names what replay depends on. Each name is a constant, so asking costs one comparison, as before.

## Where callers are refused

The first idea was one more reason for "not serving". But the rest of a replica reads that too: a replica that does not serve is not fit to lead, feeds no observer, runs no sweep and casts no vote on a module. The raise needs the first, and a waiting schedule needs the sweep.
So inside, the replica serves. Only `Submit` refuses, and the status says `joining`, which load balancers heed.
At first all pings passed. But a client stays with a replica that answers its pings, so in a mixed cluster it would never have moved to the old replicas that serve. Now they pass only while a schedule holds the raise up, since `cancel` begins with one.

## What holds the raise up

- **A member in reach that runs an earlier release.** With the raise in its log, a replica of 1.1.0 halts for good. An operator who tried one new binary would then have stopped the cluster, with no way back. So each report says `Raises`, and the leader waits until all in reach do. The old replicas go on answering meanwhile.
  One that is away is not waited for, or a dead voter would stop the cluster. It halts at the first packet when it returns, and names the level.
  Refusing old peers at the handshake was the other way. It needs a rule for a blank disk of 1.2.0, whose level is unknown, and gives the operator nothing more.
- **A change of layout that is scheduled behind a migration.** Only levels 1 and 2 could schedule one. It waits for that migration, however late, so calls would run at the old prices. The sweep goes on, and `cancel` and `migration resume` are let through.

## What went

The tunnel of 1.0.0's client (but for a fixed refusal that it can show: when the replica only hung up, that client blamed a wrong port), `init --level`, the port's guards for level 2, and the level in consensus and in the leader's queue. An override now always marks its era, and an observer's boot is always hidden, also in the moments below level 3. Neither is part of a replayed result.
An observer of 1.1.0 does not know its hidden boot, so while a new replica leads an old cluster, its calls run and time out as unknown.

The guards of `vouch` and `resolve` against old replicas stay. They refuse such replicas, and do not serve them.

## What is left

The raise is a command, and so moves the logged time. A schedule that fell due while the cluster was stopped is judged just before it, at the old level. If it lapses there, its alarm says so, as it would have under the old release.
Judging it at level 3 would change how 1.2.0's logs replay. `TestAScheduleThatFellDueIsJudgedBeforeAnOutdatedClusterServes` shows the three outcomes.

Receipts that 1.1.0 wrote have no minute of grace, and last for up to 25 hours. Hence the advice to come by way of 1.2.0.
