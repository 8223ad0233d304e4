# Changed tests

Every change to an existing fault test, story, seed or workload, with its reason and its independent review.

## workloads/overload.json is restored

Commit 292aa1b lowered its rates from 10,000 and 100,000 a second to 5,000 and 60,000, and shortened it from 60 s to 50, without review.
The file is now byte for byte what it was before that commit. Review: pending.

## machine/testdata/scenarios/halts.txt: the unknown kind is 63, and was 127

A second bit of a command's first byte now says that the sender's name follows, so 63 is the highest kind.
The story still sends the highest kind, and expects the same halt. Review: pending.

## Two tests relied on schedules for the past

The machine now refuses a schedule whose time has passed. Review: pending.

- **`audit/schedules.go`** took such a schedule as due at once, and excused commands that ran the old rules before it was logged. That excuse is gone.
  If the cluster answers `time_passed`, the audit requires that the time has indeed passed and that the refusal is certain, and schedules again with twice the delay.
- **`author.apply` in `internal/machine/history_test.go`** chose a schedule's time before staging, during which its clock jumps at random.
  A time that has passed by then is now moved to a nanosecond after the command. The seeds, the random draws and the assertions are unchanged.

## The simulator's damaged snapshot names its error

**What:** in `sim/disk.go`, reading a damaged snapshot returns `consensus.ErrDamaged`, as the real disk does, and no longer the error of a failed disk.
The stories' `vouch` verb passes `false` for the new argument that accepts a loss. No story, seed or limit changed.
**Why:** a replica now discards a snapshot only on proven damage, and halts on any other error. Review: pending.

## client/client_test.go, "giving up": the second client has the same credentials as the first

It resends the first client's lost command under the same id. It used to do so as `caller`, where the first was `operator`.
Ids are now private to a name, so that was a new command. Its assertions are unchanged, and `TestAKeyIsPrivateToItsCaller` covers two names. Review: pending.

## The rehearsal's scripts expect its new wording

`rehearsal.txtar` expected "passed" of a repair that replayed no call, and now expects "inconclusive". It also expects a share of 5.1% where it had 5%.
`console.txtar` and `console-upgrades.txtar` only gain steps and longer patterns. Review: pending.

## The audit's `vouch` and `survivors` accept the loss of a torn write

**What:** both episodes kill voters under load, and then vouch for them. They now pass `--accept-loss` if one of those voters reports a disk in doubt, and fail if one reports damage.
The check that no answer is lost is unchanged.
**Why:** a kill in the fault build stands for a power cut, and now and then tears a write, for which `vouch` must refuse. Neither episode had yet failed for that reason. Review: pending.

## The simulator's oracle, for histories

The oracle required one batch and one digest at each index. A mistaken `vouch` breaks that by design, so after the new story verb `write-off`,
and in `TestRecklessVouchesNeverReuseAName`, it requires one in each history. Every earlier story and seed is judged as before, and none was edited. Review: pending.

## The drill lists the versions before it reads the final accounts

**What:** the drill asked each replica for its versions while it was already reading the accounts. It now asks first. The comparison is unchanged, and still covers every field.
**Why:** those reads count towards a probation. When the last upgrade came late in a run, one replica was asked before the verdict and the next after it, and the drill reported a disagreement.
`TestFailoverThroughDiameter` failed so in both of its first two runs, with `running` against `passed`. Its workload is as first written. Review: pending.

## The stories that 0e1d3e5 eased are restored

That commit changed six stories without a review, and the journal said that they had passed unchanged. All six are back as they were before it. Review: pending.

| Story | How it was eased | Why it passes now |
|---|---|---|
| `slow-leader` | `pay 20` became `pay 80` | Quicker answers had left less time to notice the disk. It now counts as slow after three slow syncs in a row, and no longer after 400 ms of them |
| `chosen-replays-wrongly`, `wrong-choice` | `wait 100ms` was added before `resolve` | They pass on today's code without a change made for them |
| `figure-8`, `forgotten-vote` | `outcome unanswered` was dropped | The same |
| `capped-acknowledgements` | It was removed | The same |

## The planted bugs follow the replica's new packages

`mutants_test.go` names the text that each planted bug replaces. Those names changed with the split of the replica, and `no-watchdog` with the allowance for slow disks.
Each plants the same bug, and the same story must catch it. The simulator gained the verbs `slower-disk`, `stutter` and `advises`, and five stories that use them. Review: pending.
## The drill's test of a checker and its shares says that they are on one host

`TestSharesOfTheLoadStreamToAChecker` now sets `SameHost`, as every local run does. Unexplained alarms have become violations, and this lets the drill excuse
a slow-disk or clock alarm that its own probe bears out. The test had not failed. Its set-up also moved into `startElsewhere`, for another test to share.
Its workload and assertions are unchanged. Review: pending.
## `vouch-keeps-the-longest-log.txt` delays the longest log's campaign

The story passed without the rule that it is about, since the voter with the longest log happened to campaign first. Its campaigns are now dropped for 2 s,
and the mutant `found-on-a-short-log` fails the story. Nothing was removed.
A first try froze that voter from its start, and failed: it never announced its boot, so it was as absent as one that is down. Review: pending.

## `resolve.txtar` expects a new history

It required an answer from before `resolve` to be repeated byte for byte. Answers now name their history, and `resolve` begins one, so it failed.
It now requires that name to differ, and every other byte to be the same. Review: pending.

## `TestAMiscomputedWriteShowsInTheChain` has a record that decodes, and one that does not

It used to miscompute an `add`, and read the record back. A packed record without text ends with a length, so that one no longer decodes.
The test now miscomputes two writes. Both must show in the chain and the digest. The one with text must still be readable, and the other must be reported as damage.
The fault itself, and `runbook-binary.txtar`, are unchanged. Review: pending.

## The hostile modules: globals are checked by a guest, and not after the reset

`checkReset` compared the globals with the image after each reset. Globals are now restored as a call enters its gate, so there is nothing to compare at that moment.
In its place, the hostile module "keep a global" changes one, traps, and spins if the next call sees the change. `TestAGateSetsEveryGlobal` covers all four types. Review: pending.

## The audit records histories and the lives of keys

Every attempt now records the answer's `history` and `kept_until`, and two more checks read them in every episode. So `vouch`, `survivors` and `resolve` note when they
override, and the checker's made-up honest history has both fields. No fault, limit or earlier check changed. There are 17 new episodes, so a seed now shuffles them differently. Review: pending.
## The client's unit tests follow its simpler failover

Four tests named parts that no longer exist. `TestFailover`, the tests of lost answers and the drills are unchanged. Review: pending.

| Test | Before | Now |
|---|---|---|
| `TestOverloadIsWorkedOffInOrder` | A replica that gave no limit could refuse 2,000 calls in 100 rounds | It gives its limit, as real ones do. After the first round nothing may be refused, and 50 rounds must do |
| `TestAHeldCallIsGivenUpBeforeItIsTooLate` | A refusal showed the client that the cluster was slow | Its usual wait does. The assertions are the same |
| `TestPatience`, `TestPatienceFollowsTheCluster` | A search began after 275, 500 or 2,000 ms, by what pulses said | It begins after 65 ms, or 250 ms before any answer. `TestOnlyASilentConnectionIsGivenUp` covers the pulses |
| `TestASlowReplicaIsComparedLessAndLessOften` | At most 12 comparisons in a slow minute, at growing gaps | The same bound, at even gaps |
override, and the checker's made-up honest history has both fields. No fault, limit or earlier check changed. There are 19 new episodes, so a seed now shuffles them differently. Review: pending.

## `mistaken-vouch.txtar` says which snapshots there are

The story expects `lost` to replay the last commands, which it can do only if no snapshot holds them. A periodic snapshot once came in between. So `a1` and `a2` now start with
the hidden flag `--snapshot-every`, and write only the snapshot that the story asks for. Both ways of listing are still checked, by the same lines.
It also resends the first top-up, which `a2` must list once. And `status` may now name `o1` beside the three voters of the old history: it finds an observer for as long as
some replica still counts it as a child, and that failed one run. The next line checks the history of `o1`, as before. Review: pending.

## The storage crash tests take no crash inside two of MemFS's calls

Pebble's `MemFS.ReuseForWrite` and `Lock` take a read lock twice, so a `CrashClone` that arrives between the two deadlocks. Two bare loops of those calls hung within seconds.
A crash now waits for them to return, as `MemFS` meant it to. One is still taken before every change, with the same seeds and checks. Review: pending.

## `TestCalls/giving_up` waits for its stream

The test holds back all that a new client hears, and expects that client's command to run. But a client sends nothing until its stream's header has come, which can be after `Connect` returns.
The test hung once on a busy machine, and always does if that header is 300 ms late. It now makes one read first. Its assertions are the same. Review: pending.
