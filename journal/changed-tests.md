# Changed tests

Every change to an existing fault test, story, seed or workload, with its reason and its independent review.
Those of release 1.3.0 are listed by area, with what each review attacked: [the tariff](reviews/tariff.md), [the gateway](reviews/gateway.md), [the engine](reviews/engine.md), [Kafka and the archive](reviews/streams.md), [the rehearsal](reviews/rehearsal.md), [levels](reviews/levels.md), [membership](reviews/members.md) and [the simulator](reviews/sim.md).
Its work on speed is listed likewise: [the blocks](reviews/block-engine.md), [the table](reviews/store.md), [the sandbox](reviews/guest.md), [snapshots](reviews/size.md), [the front door](reviews/door.md), [batches](reviews/batch.md), [the sweep's pace](reviews/window.md), [the drill](reviews/drill.md) and [those reviews' own changes](reviews/second.md).
So are [steps](reviews/steps.md), [parts and sheets](reviews/parts-and-sheets.md), [wakes](reviews/wakes.md), [steps from outside](reviews/steps-from-outside.md), [declines](reviews/watch.md), [disks](reviews/disks.md), [healing](reviews/healing.md), [Lanterna's v6](reviews/lanterna-v6.md), [the tail](reviews/tail.md), [the trimmed call](reviews/trim.md) and [a second reading of those reviews](reviews/second-reading.md).
The last changes are under [descriptions](reviews/describe.md), [silent replicas and disks](reviews/finishing.md), [the manual](reviews/manual.md) and [the release](reviews/releasing.md).

## Three tests that failed in whole runs of 1.3.0

- **The audit's `midnight`** required the command line to outlast a power cut of every voter, which nothing promises. It now repeats that command, only under that fault, and only after the error that says that nothing was sent (50e0ea3f).
  **Review:** as strict. The upgrade must still succeed, and names the version that it replaces, so it cannot run twice.
- **`old-grant.txtar`** expects the quota threshold that the gateway now sends.
- **The mock in `quotas_test.go`** panicked if a server's last look at its health came after the replica had closed. No assertion changed. Neither of these two is a fault test, or has had a review.

## workloads/overload.json is restored

Commit 292aa1b lowered its rates from 10,000 and 100,000 a second to 5,000 and 60,000, and shortened it from 60 s to 50, without review.
The file is now byte for byte what it was before that commit.
**Review:** confirmed, by comparing the bytes. No other workload file was edited.

## machine/testdata/scenarios/halts.txt: the unknown kind is 31, and was 127

A second bit of a command's first byte now says that the sender's name follows, and a third that a life follows, so the byte 63 is kind 31, the highest.
The story still sends the highest kind, and expects the same halt.
**Review:** as strict. The same three malformed commands must halt at the same index.

## A call that may have run is no longer resent to rules that would misread it

`TestACallIsEncodedAgainUnlessItMayHaveRun` required such a call to leave again with its old bytes, which was [the bug](bugs/call-runs-in-a-lost-encoding.md). It is now `TestNoCallLeavesInTheEncodingOfALostHistory`.
Those three cases want an unknown outcome with the same id and deadline. New cases want the old bytes where the rules are the same. The other three are unchanged.
`TestAClientForgetsTheVersionsOfALostHistory` gained a second client, and keeps its checks.
**Review:** the old test was wrong: on real processes, such a resend ran with its arguments swapped. The new one is as strict. It still forbids other bytes under the same id, and checks the id and the deadline in every case.

## The Go client's quotas heed an observer that nobody feeds

`TestTheGoClientsQuotasHeedAnObserverThatNobodyFeeds` lost its mark as an open bug, and keeps its checks. It gained a dead observer, which a raise that fits must list as unchecked.
**Review:** the old test was right, and the new one is stricter. No check was removed.

## Two tests relied on schedules for the past

The machine now refuses a schedule whose time has passed.
**Review:** the audit is stricter, since it excuses less and accepts a refusal only once the time has passed. The random histories keep their draws, and their schedules still fall due at the next command.

- **`audit/schedules.go`** took such a schedule as due at once, and excused commands that ran the old rules before it was logged. That excuse is gone.
  If the cluster answers `time_passed`, the audit requires that the time has indeed passed and that the refusal is certain, and schedules again with twice the delay.
- **`author.apply` in `internal/machine/history_test.go`** chose a schedule's time before staging, during which its clock jumps at random.
  A time that has passed by then is now moved to a nanosecond after the command. The seeds, the random draws and the assertions are unchanged.

## The simulator's damaged snapshot names its error

**What:** in `sim/disk.go`, reading a damaged snapshot returns `consensus.ErrDamaged`, as the real disk does, and no longer the error of a failed disk.
The stories' `vouch` verb passes `false` for the new argument that accepts a loss. No story, seed or limit changed.
**Why:** a replica now discards a snapshot only on proven damage, and halts on any other error.
**Review:** as strict. The stories are unchanged, and `lost-snapshots` still catches `no-new-snapshot`.

## client/client_test.go, "giving up": the second client has the same credentials as the first

It resends the first client's lost command under the same id. It used to do so as `caller`, where the first was `operator`.
Ids are now private to a name, so that was a new command. Its assertions are unchanged, and `TestAKeyIsPrivateToItsCaller` covers two names.
**Review:** as strict. A resend is still required to find the first answer, under the name that can now ask for it.

## The rehearsal's scripts expect its new wording

`rehearsal.txtar` expected "passed" of a repair that replayed no call, and now expects "inconclusive". It also expects a share of 5.1% where it had 5%.
`console.txtar` and `console-upgrades.txtar` only gain steps and longer patterns.
**Review:** stricter. 1,024 of 20,000 is 5.1%, the repair must now say why it is inconclusive, and every old pattern of the console is contained in its successor.

## The audit's `vouch` and `survivors` accept the loss of a torn write

**What:** both episodes kill voters under load, and then vouch for them. They now pass `--accept-loss` if one of those voters reports a disk in doubt, and fail if one reports damage.
The check that no answer is lost is unchanged.
**Why:** a kill in the fault build stands for a power cut, and now and then tears a write, for which `vouch` must refuse. Neither episode had yet failed for that reason.
**Review:** as strict. The flag is passed only for a reported doubt, damage is a new failure, and any lost answer still fails the audit.

## The simulator's oracle, for histories

The oracle required one batch and one digest at each index. A mistaken `vouch` breaks that by design, so after the new story verb `write-off`,
and in `TestRecklessVouchesNeverReuseAName`, it requires one in each history. Every earlier story and seed is judged as before, and none was edited.
**Review:** as strict. Unless `mistaken` is set, which only those two do, all histories share one table as before.

## The drill lists the versions before it reads the final accounts

**What:** the drill asked each replica for its versions while it was already reading the accounts. It now asks first. The comparison is unchanged, and still covers every field.
**Why:** those reads count towards a probation. When the last upgrade came late in a run, one replica was asked before the verdict and the next after it, and the drill reported a disagreement.
`TestFailoverThroughDiameter` failed so in both of its first two runs, with `running` against `passed`. Its workload is as first written.
**Review:** as strict. The same fields of every replica are compared, and before the accounts are read, as in 6f13989.

## The stories that 0e1d3e5 eased are restored

That commit changed six stories without a review, and the journal said that they had passed unchanged. All six are back as they were before it.
**Review:** confirmed. All six files equal those of that commit's parent byte for byte, and pass.

| Story | How it was eased | Why it passes now |
|---|---|---|
| `slow-leader` | `pay 20` became `pay 80` | Quicker answers had left less time to notice the disk. It now counts as slow after three slow syncs in a row, and no longer after 400 ms of them |
| `chosen-replays-wrongly`, `wrong-choice` | `wait 100ms` was added before `resolve` | They pass on today's code without a change made for them |
| `figure-8`, `forgotten-vote` | `outcome unanswered` was dropped | The same |
| `capped-acknowledgements` | It was removed | The same |

## The planted bugs follow the replica's new packages

`mutants_test.go` names the text that each planted bug replaces. Those names changed with the split of the replica, and `no-watchdog` with the allowance for slow disks.
Each plants the same bug, and the same story must catch it. The simulator gained the verbs `slower-disk`, `stutter` and `advises`, and five stories that use them.
**Review:** weaker, and now mended. `replay-under-the-wrong-version` and `convert-twice` named code that had moved, and the first made `TestMutants` panic before the rest were judged.
Both now plant the same bug in its new place, and all 39 planted bugs are caught.

## The drill's test of a checker and its shares says that they are on one host

`TestSharesOfTheLoadStreamToAChecker` now sets `SameHost`, as every local run does. Unexplained alarms have become violations, and this lets the drill excuse
a slow-disk or clock alarm that its own probe bears out. The test had not failed. Its set-up also moved into `startElsewhere`, for another test to share.
Its workload and assertions are unchanged.
**Review:** stricter than in 6f13989, which judged no alarm at all. Forks, halts and restarts are never excused this way.

## `vouch-keeps-the-longest-log.txt` delays the longest log's campaign

The story passed without the rule that it is about, since the voter with the longest log happened to campaign first. Its campaigns are now dropped for 2 s,
and the mutant `found-on-a-short-log` fails the story. Nothing was removed.
A first try froze that voter from its start, and failed: it never announced its boot, so it was as absent as one that is down.
**Review:** stricter. It only gains a fault, and it was seen to catch that planted bug.

## `resolve.txtar` expects a new history

It required an answer from before `resolve` to be repeated byte for byte. Answers now name their history, and `resolve` begins one, so it failed.
It now requires that name to differ, and every other byte to be the same.
**Review:** as strict. The old expectation contradicted the new promise, and every other byte is still compared.

## `TestAMiscomputedWriteShowsInTheChain` has a record that decodes, and one that does not

It used to miscompute an `add`, and read the record back. A packed record without text ends with a length, so that one no longer decodes.
The test now miscomputes two writes. Both must show in the chain and the digest. The one with text must still be readable, and the other must be reported as damage.
The fault itself, and `runbook-binary.txtar`, are unchanged.
**Review:** stricter. Its first case makes all the old assertions, and its second is new.

## The hostile modules: globals are checked by a guest, and not after the reset

`checkReset` compared the globals with the image after each reset. Globals are now restored as a call enters its gate, so there is nothing to compare at that moment.
In its place, the hostile module "keep a global" changes one, traps, and spins if the next call sees the change. `TestAGateSetsEveryGlobal` covers all four types.
**Review:** as strict. With a gate that leaves the globals as they were, "keep a global" fails on both engines.

## The audit records histories and the lives of keys

Every attempt now records the answer's `history` and `kept_until`, and two more checks read them in every episode. So `vouch`, `survivors` and `resolve` note when they
override, and the checker's made-up honest history has both fields. No fault, limit or earlier check changed. There are 19 new episodes, so a seed now shuffles them differently.
**Review:** stricter. Checks and episodes were only added, and HTTP keys ask for the day's life that they used to get unasked.

## The client's unit tests follow its simpler failover

Four tests named parts that no longer exist. `TestFailover`, the tests of lost answers and the drills are unchanged.
**Review:** weaker in four ways, of which three are mended. See [the checks that the review restored](#checks-that-the-review-restored).

| Test | Before | Now |
|---|---|---|
| `TestOverloadIsWorkedOffInOrder` | A replica that gave no limit could refuse 2,000 calls in 100 rounds | It gives its limit, as real ones do. After the first round nothing may be refused, and 50 rounds must do |
| `TestAHeldCallIsGivenUpBeforeItIsTooLate` | A refusal showed the client that the cluster was slow | Its usual wait does. The assertions are the same |
| `TestPatience`, `TestPatienceFollowsTheCluster` | A search began after 275, 500 or 2,000 ms, by what pulses said | It begins after 65 ms, or 250 ms before any answer. `TestOnlyASilentConnectionIsGivenUp` covers the pulses |
| `TestASlowReplicaIsComparedLessAndLessOften` | At most 12 comparisons in a slow minute, at growing gaps | The same bound, at even gaps |

## `mistaken-vouch.txtar` says which snapshots there are

The story expects `lost` to replay the last commands, which it can do only if no snapshot holds them. A periodic snapshot once came in between. So `a1` and `a2` now start with
the hidden flag `--snapshot-every`, and write only the snapshot that the story asks for. Both ways of listing are still checked, by the same lines.
It also resends the first top-up, which `a2` must list once. And `status` may now name `o1` beside the three voters of the old history: it finds an observer for as long as
some replica still counts it as a child, and that failed one run. The next line checks the history of `o1`, as before.
**Review:** as strict. Both old expectations rejected truthful output, since `o1` does hold the old history and a snapshot may come at any time. The three voters and both listings are still required.

## The storage crash tests take no crash inside two of MemFS's calls

Pebble's `MemFS.ReuseForWrite` and `Lock` take a read lock twice, so a `CrashClone` that arrives between the two deadlocks. Two bare loops of those calls hung within seconds.
A crash now waits for them to return, as `MemFS` meant it to. One is still taken before every change, with the same seeds and checks.
**Review:** as strict. The hook before each change and the checks are untouched, and MemFS's own lock already kept clones out of those two calls.

## `TestCalls/giving_up` waits for its stream

The test holds back all that a new client hears, and expects that client's command to run. But a client sends nothing until its stream's header has come, which can be after `Connect` returns.
The test hung once on a busy machine, and always does if that header is 300 ms late. It now makes one read first. Its assertions are the same.
**Review:** as strict. The read comes before the fault, and all that follows it is unchanged.

## Checks that the review restored

The first three were lost with the client's old failover. The last two changes had not been recorded. The first four were each seen to catch a planted bug.

| What was lost | What checks it now |
|---|---|
| A replica that sends pulses and no answers must be left. With pulses counted as answers, the four rewritten tests passed | `TestALateReplicaStartsASearch`: after 275 ms, whether it is paused, cut off or slow |
| A replica that only refuses is a reason to search | `TestAReplicaThatOnlyRefusesStartsASearch` |
| The bound of 12 comparisons was worked out from a constant, so it held even with no gap between them | `TestASlowReplicaIsComparedForAWhile` counts the client's own |
| 042b836 deleted `TestTheSweepIsBoundedInBytesAndInRecords`, and the governor was tried only with records of 300 bytes | `4-sweep.txt` has that test's records of 400 and 4,000 bytes, with its rates |
| 0d53594 made the syncs of `vouch-on-slow-disks.txt` twelve times as slow, but also allowed 40 s more | The earlier story is back beside it, as `vouch-on-mildly-slow-disks.txt` |

## Three old expectations that the system no longer meets

- **A replica that refuses for overload and gives no limit.** The old `TestOverloadIsWorkedOffInOrder` allowed 2,000 refusals of 1,000 calls.
  Played against the new client at 20 ms a round, that case made 2,771 in one run. The client has no window of its own any more, so only backoff and the search hold it back.
  A replica gives no limit while the governor's is at least a stream's window, and can still refuse if its queue is full.
  **Since mended:** the client guesses a limit, and `TestOverloadIsWorkedOffInOrder/without_one` has the old bounds.
  **Review:** as strict. It has the 1,000 calls, 2,000 refusals and 100 rounds of 6f13989, and the same check of order.
- **The sweep's ceiling of 4 million records a second.** The governor bounds only bytes, which allows 20 million records of 10 bytes. The voters' waits still slow it.
  **Since mended:** the ceiling is back, and `4-sweep.txt` has the case.
  **Review:** as strict. Records of 10 bytes must be swept at exactly 4 million a second.
- **`TestRecklessVouchesNeverReuseAName` required every replica to come back.** Since f4fc1e5, which was not recorded, it accepts an alarm instead if no majority holds one history.
  Six of its 32 seeds end so, and four fail in the old form. That form was wrong to wipe replicas there, which `rejoin` refuses, and the check on names is unchanged.
  The review made it stricter: the seed now runs on, and the alarm must still be up after 25 s. But it does not play the salvage and restore that the runbook then prescribes.

## Other changes that had not been recorded

| Change | Review |
|---|---|
| `scheduled-repair.txt` expects the overtaken step to do its work (5eaba7f) | As strict. It fails if a repair keeps the old cursor |
| `deadlines.txt`, `quotas.txt` and `quotas.txtar` follow the new lives and ceilings of receipts | As strict. They still test both sides of the boundary between short and long lives, and a quota beyond the ceiling |
| Six machine scenarios expect packed sizes, and `TestRecordsAverageAtLeast300Bytes` weighs the Protobuf form (abb007e) | As strict. The targets define the 300 bytes in that form. The same records take 271 to 293 bytes packed |
| `draft_test.go` and `TestPrefetchingKeepsOutOfAStepsWay` went with drafts, and the workers' tests follow blocks (6c8bddc) | `TestValidatingIsRunningInOrder` holds the new design to a model. The other cases concerned steps that ran among unstored calls, and a step now ends its block |
| The governor's `4-sweep.txt` and `5-leader.txt` (4c1487d, 1b6526d) | They follow deliberate changes of rule, and test both sides of each. One busy voter no longer widens the gap, and a voter is spared for having no clients, where it was for stalling |
| The drill replays on every core, and excuses a replica elsewhere only for a declared fault | Stricter. Every comparison remains, and unanswered commands are a new violation. Only `--no-retry` sheds any |
| The audit's `grants` and `revoke` also use HTTP/2, and `restore` requires a new history | Stricter. They only gain checks |
| `revoke.txtar` gains a busy caller, and `access_test.go` lets every member ask for a sequence's position | As strict. Both still compare exact lists |
| The audit claims its ports, and `crush` logs which replica each client used | As strict. No limit or assertion changed |
| The tests of packets, sandbox calls, receipts, HTTP and Diameter, and the two that follow documents, moved or follow new signatures | As strict. No assertion was dropped |

## `TestHarmToTheLogsEndIsNeverSilent` knows a vanished save by what is left

It excused a silent loss only if the file was cut exactly between two records. Once the log's head grew by two bytes, a record began exactly at a sector, and zeroing from there failed the test
every time. What is then left is byte for byte a log that never had that save, which is the limit that the guarantees state. The test now excuses a loss only if the harmed file is
such a log, apart from zeros at its end. It also has a fifth harm, zeros from any byte on, which found a real gap at 15 of its 158 places. The places and the seed are the same.
**Review:** a fair replacement of a wrong test. It newly excuses zeros that begin exactly at a record, which nothing on the disk could reveal, and the fifth harm is stricter.
Trimming zeros from both sides would also excuse a cut within a record's own trailing zeros. No place relies on that: the test passes with an exact comparison too.

## The governor's scenarios follow its new rules

These show the rules at work, so they change with them. No simulator story was edited.
**Review:** as strict. Every expectation is still an exact value, and each changed rule is tested on both sides. The added wait in `2-limits.txt` comes with a case that requires the slow rise.

- `2-limits.txt` waits before it expects a much higher limit, since a limit now rises slowly in an overload.
- `4-sweep.txt`: a sweep starts a little faster. A voter is excused from the strict wait for having no clients, and no longer for stalling. Batches grow when most voters are busy, and no longer when one is.
- `5-leader.txt` and `6-clients.txt` only gained cases.

## The drill's HTTP callers leave their calls with a replica that is sending callers elsewhere

Commit c34b0c1 changes how `drill --via http` fails over, and so `TestFailoverOverHTTP`. Its balancer used to cancel and resend a replica's calls whenever `/readyz` failed.
It now does so only if the replica is silent or does not serve. No workload, limit or check changed, and that test passed before and after.
The change was made after an overload run missed its targets, and the next run met them: [http.md](http.md#callers-who-never-slow-down) has both.
**Review:** the checks are as strict, but the load is gentler, since a replica that sends callers elsewhere no longer causes a wave of resends.
So the second overload run does not show that the first one's miss was mended. A balancer that cancels calls whenever `/readyz` fails is now untested, except in [these measurements](overload-again.md).

## Keys in the audit and in `quotas.txtar` ask for a long life

The default life of a key fell from a day to five minutes. The audit now asks for a day, as it had before, and `quotas.txtar` for an hour, so that both still use the quota of long receipts.
The server's tests also name HTTP/1.1, which the port used to choose for them.
**Review:** as strict. The audit's keys live as long as before, the script fills the same quota with the same calls, and the server's tests run over both versions of HTTP.

## In `compare/`, unanswered commands fail a trial and not the whole search

The search doubles the rate until a trial fails. At 480,000 a second, each of 24 clients reached its limit of 65,536 outstanding commands and refused more, and the drill now calls that a violation.
That ended the comparison. Such a rate now counts as not sustained, as it does for PostgreSQL. Any other violation still ends the comparison, and the drill is unchanged.
**Review:** as strict. One unanswered command still disqualifies a rate, and during a rewrite it still ends the comparison.

## The drill's own hold-ups bear out an alarm about being out of touch

`TestSmoke` failed under the race detector on a starved machine. A replica's log showed that it had been held up for 422 ms, so its alarm was true, and the host was the fault.
The rule that a fault must explain every alarm now takes one more kind of evidence, as it does for slow disks and clocks: [drill-checks.md](drill-checks.md) has the design.
This is looser in one case: an alarm that a replica is out of touch, raised and ended within 2 s of the drill's own process being held up on the same machine. That is listed in `host_alarms`.
Forks, disputes, halts, restarts, other alarms, unanswered commands and runs on separate machines are judged as before, and `TestSmoke` still allows no refusal.
**Review:** **weaker.** The check was eased (4dc650a) after a test failed, and the evidence that it accepts is too slight. A voter is out of reach only after 300 ms of silence,
but a hold-up of 40 ms in the drill excuses that, even one that comes up to 1 s after the alarm. Only the alarm's two ends need one, so on a busy machine a false alarm of any length can pass.
9fc30da has since mended a real bug in how a held-up replica judges whom it reaches, so the system is not above suspicion here. The change should be taken back, or else require hold-ups that are long enough to cause the alarm, and cover it.
**It is taken back.** The check is what it was before, so a drill can again fail on a starved host.

## Four of the drill's tests moved to `internal/proof/trials`

The drill's package took over five minutes on 32 busy cores, and `go test` ends a package after ten. `TestEveryFault`, `TestFailover`, `TestStutterACutLinkAndAVerySlowDisk` and `TestFailoverOverHTTP`
moved, with their three workload files unchanged. The two helpers that both packages use moved to `drill/drilltest`. No limit, workload, seed or assertion changed.
The new package comes after the simulator's in the order of `go test`, so that two cores do not run two drills at once.
**Review:** as strict. The workload files are byte for byte the same, and the tests and both helpers differ only in names.

## `figure-8.txt` stopped catching two planted bugs, and the system was mended

bacb2d1 slowed a new leader's clock, and with it the heartbeats that `figure-8.txt` relies on. The story still passed, but `mix-terms` and `no-term-condition` went uncaught.
1ce22a3 pointed both at a copy of the story, with a wait that was searched for. That changed a test where the system was at fault, so it is reverted.
Keeping the slowed clock with heartbeats at the usual pace did not bring the story back. So bacb2d1 is reverted too, and the original story catches both bugs again.
**Review:** confirmed. The story is unchanged since b19b55d, passes as it stands, and fails with either bug planted.
`new-leader-bears-a-stall.txt` went with bacb2d1, so the fault that it showed, a new leader stepping down behind its backlog, now has neither that fix nor a test.

## Ten stories moved to `cmd/rulebook/recovering`

The stories in `cmd/rulebook/running` grew to 24. On two cores they took 333 s in one run, and ran out of `go test`'s ten minutes in another, in which other work shared those cores.
The ten about damage and recovery now have a package of their own. No script changed.
**Review:** as strict. All ten are byte for byte the same, and run with the same settings.

## The simulator's disks can be damaged

A simulated disk can now report a doubt, and stories have the verbs `lose-log`, `lose-end` and `vouch R accepting`. No existing story uses them, and no seed's draws changed.
**Review:** as strict. The new verbs are used only by new stories, and a disk's doubt draws no random number.

## A founder that lost its log learns the earlier histories from its snapshot

`TestAFounderThatLostItsLogKeepsWhatEarlierHistoriesKept` gave the founder that list in another voter's packet. Snapshots now carry it, and no voter is asked.
So the test puts the list in the snapshot, and its other voter has none. Its assertions are the same.
**Review:** as strict. The assertions are the same, and the snapshot is now the only place from which the founder can learn the list.

## The machine's scenarios can set relays, and the model of receipts checks shares

The scenarios have the verb `relays`, and a `ping` can come `via` observers. `kept.TestAgainstAModel` also checks what each caller holds. No existing scenario, draw or assertion changed.
**Review:** stricter. The model gains two checks, and no earlier scenario gives a `ping` any observers.

## On separate machines, final accounts are compared by a hash

The load's machines now send each final account's money and a 128-bit hash of all its fields, where they sent the whole reply. The checker hashes the model's account in the same way.
Every account is still read, and the checks of order, money and linearizability are the same. New tests show that every field changes the hash, and that a wrong one is caught.
A drill on one machine still compares whole replies. No workload, limit or seed changed.
**Review:** as strict, short of a collision in 128 bits. The hash walks every field by reflection, and an account that no machine read still fails the run.

## The drill's HTTP callers can limit their first try

With the new flag `--first-try`, a caller gives up its first try after that long, and sends the call to the next replica under the same key, as docs/api.md advises.
That shortens the waits that a frozen replica causes without any change to the system, so figures with the flag must say so, and stand beside those without it.
Waits still count from when the command was due. The default is unchanged, and so is every existing test.
**Review:** as strict, since the flag is off unless it is asked for, and no test asks for it. The one figure that was taken with it says so, and stands beside the figure without it.

## The drill's HTTP calls end in callbacks

`TestFailoverOverHTTP`, `TestFailoverThroughDiameter` and `drill --via http` send through code that was reshaped to need no goroutine for each call. The rules for retrying, backing off and choosing a replica are meant to be the same.
With `--lean`, a call is now given up as much as 20 ms late, and its answer is decoded by another JSON library. No workload, limit or seed changed.
Also, `TestAnHTTP2ConnectionMayIdleBeforeItsFirstRequest` now forbids the second settings frame that it used to expect.
**Review:** as strict. The conditions for retrying, for backing off and for calling a fate unknown are the same, line for line, and the tests do not use `--lean`. The test of HTTP/2 still rejects every frame that it does not expect.

## Further changes that had not been recorded

| Change | Review |
|---|---|
| The first review's own edits to two planted bugs (30a33d9) | As strict. Each plants the same bug where its code now is, for the same story or seeds to catch |
| Its edits to the client's tests, the reckless vouches and the sweep (85bc701) | Stricter. Cases were added, the bound of 12 counts real comparisons, and an alarm that excuses a seed must last to its end |
| `4-sweep.txt` expects a start at 126,465 records a second, where it had 125,000, and `6-clients.txt` says when a voter is unready (807d022, 4462274, 01a1dff) | As strict. The first follows a deliberate change of rule, and still requires the floor of 125,000. The rest only adds cases |
| If a load's machine cannot read its part of the final accounts, the checker reads them itself (779ab3f) | As strict about the accounts: the partial read is thrown away, and every one is still compared. But that machine's failure to read is now a note, where it ended the run |
| `.ci/run` runs the drills after the other tests, and gives those others 30 minutes a package under the race detector, where they had 10 (765d608) | No test's own limit, workload or seed changed, and none is left out. But the drills meet a quieter machine in CI than under `go test ./...`, and a slowdown under the race detector shows later |
| `internal/proof/spec/check` was rewritten for more models (a0a88d7) | Stricter. Its eight searches keep their model and bounds, and a missing rule must now break an assertion, where any error used to do |
| The tests of consensus, the roster, HTTP/2, the governor's advice, a new disk and the drill's incidents | Stricter. They only gain cases |

Two reviewers who wrote none of the changes that they judged made these reviews, from the history. The first covers 6f13989 to b19b55d.
The second covers the first's own edits, the entries that it left open, and every commit up to 1037f8e.

## A power cut also destroys the witness

A voter now keeps a witness in its machine's memory, which lets it count as soon as it restarts. Tests that kill a replica would have become easier without a word of them changing.
So the simulator's `crash`, `restart`, `roll-back` and `wipe`, the drill's `kill`, `wipe` and `rewind`, and the scripts' `signal KILL` and `kill-replica` now delete the witness too.
No story, script or workload changed. Six planted bugs plant the same bug where its code now is, and two tests of quorums ask the same questions of the new `Quorum` type.
Packets and rolls are longer, and a roll's commit takes a sync of its own, so each seed draws a different run than before.
**Review:** as strict for the simulator, the drill and the scripts that kill a replica. The audit was left out, and was weaker until 0c1db27 mended it.
A graceful stop keeps the witness, as it does in production, and so does killing `rulebook dev` in `dev.txtar`, where all three voters return together. Those steps now test the witness, and no longer a restart without one.

## The drill's cut links no longer deliver connections that were given up

A cut link is a proxy, so it accepted every attempt to connect, and passed them all on when it was mended. After a cut of 30 s, sites B and C met about 1,200 TLS handshakes at once,
nearly all from diallers that had closed long before, and answered nothing for 300 ms. A real cut loses those requests. The link now drops a connection that waited for over a second and whose dialler has closed it.
Attempts that are still alive, and all bytes of established connections, arrive as before. No workload, limit or seed changed, but figures for a site's return on one machine are not comparable across this change.
**Review:** easier on the system, and rightly so, since a real network does not deliver a request to connect after its sender has given up.
With the old behaviour put back, `TestFailover` still passes, though its cuts last only 3 s. The audit's cuts still deliver abandoned connections. No test holds the system to a time limit under 1,200 handshakes at once.

## The simulator's storms are shared with `TestOutages`, and the alert for no voter to spare has a new source

`calm` was split in two, and `kill` can spare a machine's memory or move a voter, by chances that are zero in `TestSeeds` and so draw nothing. `describe` says more of a status, and a story may ask for three voters.
`RulebookNoVoterToSpare` now reads `rulebook_spare_voters`, so its test gains that series and expects the same alerts at the same times. `console.txtar` gains three checks.
**Review:** as strict. A chance of zero draws nothing, so every crash in `TestSeeds` still destroys the witness, and `calm` takes the same steps in the same order. The alert's test expects what it did.

## `slow-disk-refuses-nobody.txt` now shows the fault that it was written for

As first committed, it passed without its fix too: the sync took a whole number of report periods, so the news always came in the harmless order.
The sync now takes 3,013 ms, and two voters hear of it late where one did. Without the fix 3,037 commands are refused, and with it none. Its limit, of none, is the same.
**Review:** stricter. The sync is slower, one more voter is harmed, and the limit is the same. With the fix taken out, the review too saw 3,037 refusals.

## The simulator reads the feed

Whenever the simulator looks at a replica's status it now reads that replica's feed too, and its audit requires all feeds and all answers to agree at every index. Three planted bugs were added for this check.
It draws no random number, so every story and seed runs as before. The drill's test of separate machines now also follows the feed.
**Review:** stricter. It only adds checks.

## Three tests follow the new format level

`FuzzIdentity` now wants a claimed disk to have our name and a level that this binary supports, where it wanted our name and the one format. `FuzzRestore` skips a snapshot's first line by its end, and not by its length.
`mistakes.txtar` expects the release's number from `rulebook version`. The simulator's disk keeps a level, which draws nothing.
**Review:** as strict. A claimed disk must still have our name, and the set of levels is the new rule itself. The pattern for the version is longer, and still requires the binary's hash.

## A new story about the archive's hold on the log

`log-waits-for-the-archive.txt` and its two verbs are new, and no other story changed. Its first draft failed its own last check, that the log then shrinks below 100,000 bytes: trimming has always spared the
last batch or two, and the story's flood had put 144,000 bytes in one. The story now ends its flood with two small batches, and the limit is the same. It fails if replicas ignore the archive.
**Review:** the draft was wrong, and the system was not: the rule that spares the last batches is older than the archive, and did not change.
Nothing kept the story's teeth, so the review added the planted bug `trim-before-archived`, which it catches.

## Tests that follow the changes of voters

- **The simulator** has a new kind of run, `TestChangesOfVoters`. Its hooks in the network, the hosts and the faults act only once a run has allowed changes, and draw nothing otherwise. No existing story or seed changed.
- **The tests of the transport, the tally, the roster and `init`** pass the same values through new signatures: a `Book` for a `File`, and a set of voters for their number. Their assertions are the same.
- **`dev.txtar`** expected `--replicas 5` to be refused for a cluster of three. That now adds voters, which `changing/dev.txtar` checks, so it expects 51 to be refused.
- **`backup.txtar`** expected a restore to another number of voters to be refused. That is now promised, and `changing/dev.txtar` checks it.
- **`grow-and-shrink.txtar`** has since gained a check that `status` names a learner.

**Review:** as strict. The two refusals became promises, and `changing/dev.txtar` checks both. The hooks do nothing while the voters are fixed.
The new kind of run leaves out wrong clocks, wrong results, old hosts and damaged snapshots, so the simulator never mixes those with a change of voters.

## The governor's scenarios follow a change of rule

`2-limits.txt` expects a voter that lags to have the same limit as the others,
where it expected twice that. The change is [deliberate](overload-again.md), and `3-straggler.txt` is new. The simulator's stories, which bound the time to catch up, did not change.
With `--cores`, the drill now keeps its own processes off the replicas' cores if half of the machine is left, so figures with that flag are not comparable across this change.
**Review:** as strict. It requires exact limits under the new rule. The line also lost `Largest=120`, which only the old rule could bring about.
No test passes `--cores`. It gives the replicas quieter cores, so it must not be read as a gain of the system.

## `failed-log.txtar` now makes its full disk fail

The script filled a voter's disk and waited for its log to fail, but sent nothing. An idle cluster saves nothing, so the script passed only if some save was still to come,
and once waited for two minutes while the voter rightly went on serving. It now sends commands through that voter until the log fails. No check, limit or timeout was changed or removed.
**Review:** the test was wrong, and is now stricter. A voter that saves nothing has no reason to halt. Every old line remains, and a caller must now also be told that the log failed.

## The drill and the audit share one rig and one proxy

The audit's own code for processes and its own proxy are gone. It now uses the drill's, which moved to `internal/proof/rig`. No episode, workload, limit, timing or seed changed, and the checkers share nothing.
These are all the differences that we know of:

| Whose | Before | Now |
|---|---|---|
| Audit | A kill was SIGKILL alone. Since witnesses were added, that spared them, and so tested less than it had | A kill also deletes the witness, so the voter distrusts its disk. SIGTERM keeps it, as it does in production |
| Audit | When one end closed, the proxy closed both directions at once | It passes on the close of one direction, as TCP does. A writer learns that its peer is dead from a failed write, so no sooner than before |
| Audit | A copy of a disk began 200 ms after SIGSTOP | The same, and it also waits until every thread has stopped |
| Audit | A gateway that ended by itself was restarted unnoticed | That is a violation, if the gateway is struck again |
| Audit | Replicas died with the audit by `Pdeathsig` | They die with its process group, as the drill's do |
| Drill | A link of no distance, within a site, buffered 8 MiB while it was cut | It buffers only what its sockets do, as the audit's did, so a sender blocks sooner |

The audit's one-way cuts, its lag for each read, and its broken connections are the same code as before, in `wan.Direction` and `Link.Break`.
Its cuts still let connections open, and deliver the bytes of abandoned ones late: the drill's rule of dropping those applies only to a cut of a whole link.
**Review:** as strict, and stricter for kills and gateways. The old and new proxies, signals and copies of disks were compared, and no other difference was found that touches a fault.

## `feed.txtar` assumed that a restarted replica still holds an old index

Its last step read the new history from an index before all the replicas were killed, and failed once under load. A replica that restarts has only what follows its snapshot, so `gone` is a right answer there.
The step now reads from the oldest index that the replica says it has, and must still find the new history's write.
**Review:** the test was wrong, since docs/feed.md promises `gone` there. It is as strict: the write must be found, and now at one named replica.

## The server's tests cover the framed protocol

`FuzzBypass` is now `FuzzTunnel`, and the hoard "half a bypass" is "half a tunnelled message". Both send the same bytes as before, as a client of release 1.0 would.
`TestACallerCannotExhaustMemory` gains a hoard in the framed protocol. `TestAnIdleConnectionKeepsLittle` allows 4 KiB for one buffer, where it allowed 8 KiB for two: the tunnel no longer keeps one for writing.
**Review:** weaker in one way, and now mended. The Go client left the tunnel, and so the test of what a caller may do stopped covering it, although replicas still accept it.
`TestACallerCanDoOnlyWhatItWasGiven` now tries the tunnel too. The rest is as strict. But no real client uses the tunnel in any fault test now.

## Two tests follow renamed types

`tree.Plea` is now `tree.Subscription`, in two lines that build a seed for the fuzzer. The seed's bytes are the same.
Likewise `room_test.go` is now `connlimit_test.go`, and `TestStrangersCannotFillARoom` is `TestStrangersCannotTakeEverySlot`. Only names and messages changed there.
**Review:** as strict. Only names and messages differ.

## The audit reads the feed in every episode

No check, limit, episode or seed was removed or eased. These changes reach the earlier episodes:

- Two readers of the feed now run whenever the load does, under the operator's name, and their lines are checked. They draw from their own source of randomness.
- The load and `lineup` pick from the lists of members and voters, where they took a position in them. With seven fixed voters, each draw gives the same replica as before.
- Recovery waits for the voters and the observers, where it waited for the members. Those are the same replicas, except with `-changes`.
- There are eleven more episodes, so a seed shuffles the whole list, and divides it into parts, differently than it did.

Three corrections followed failed runs of the new checks:

- Seed 221 failed `feed` on the declined charges that `lifetime` and `quotas` send outside the history. Those are now recorded. Each that was answered must be in the feed, which may have no more than were left in doubt.
- In seed 209 the gates of `-changes` searched for so many diallers at once that the audit itself stalled. They now search for one at a time, and close a connection that has waited a second.
- Seed 223 failed `voters` on a removed voter that ran on. Its disk had been emptied, and its `cluster.json` named only removed voters, which [the limits](../docs/voters.md#limits) say must be stopped by hand.
  That one case is now allowed, going by the voters that its own status lists. It must still answer nothing.

**Review:** stricter. The first two corrections mend the audit, and excuse nothing in the system. The declined charges were real writes that the checker had not been told of, and one that is missing from the feed now fails.
A gate that closes a waiting connection only adds to the faults.
The third is looser, and was made after a failure. It stands, because the check asked for more than is promised: that limit was written with the feature (9f46a58), before the run.
It takes the replica's word for its list of voters, so it would miss a removed voter that wrongly forgot the present ones. Such a voter would still fail the audit if it answered anything.

## The planted bug `snapshot-without-roll` once escaped

The first form of `away-and-all-lose-power.txt` never caught it. 2c106f3 rewrote the story's second half, without a record here.
**Review:** stricter. Each form was told 40 times with the bug planted, where the tests tell a story three times. The first form caught it in none, and the present one in all 40. Without the bug, all 40 pass.

## Edits in passing that the third review found

A third reviewer, who wrote none of these changes, read the changes to tests from 68267a2 to 6df270e, and gave the verdicts on them.
The system passes every check that was restored. No existing workload file, and no story older than 68267a2, was edited.

| Change | Review |
|---|---|
| `TestAClusterIsDestroyedAndRestored` stopped resending commands, to save a minute (c038f00) | Weaker, and restored |
| `archive.txtar` held back the third voter of a restored cluster until the second had its snapshot (8d54ea3) | Weaker, and restored. It now tries both orders of starting |
| `kafka.txtar` stopped using `--reset` to go on past a gap (396dafe) | Weaker, and restored beside the new steps |
| `permissions.txtar` matched only the start of the list of topics (80da241) | Weaker, and restored. It requires the whole list |
| `4-no-spare.txt` expects a slower sweep, after a longer wait (d4731ac) | It follows a [deliberate change of rule](a-shorter-gap.md), and still requires an exact rate. The system has changed: with no voter to spare, a rewrite may take twelve minutes |
| The test of passing calls on expects a refusal from the replica itself (29cb3ff) | As strict. It follows the mended rule, and requires the same answer |
| `excused.txtar` expects a new warning, and `console-feed.txtar` lists an archive (e0a7106, 05a7043) | As strict. The warning is as specific, and the reader that left must still vanish from the list |
| The drill excuses a restart after its new fault `stop`, and pins the client that asks each replica for its versions | As strict. The excuse holds only for the replica that was stopped, and the pin keeps another from answering in its place |
| The Spin search with two changes of voters must now also fail without a rule (6d802c3) | Stricter. It must still hold with the same bounds |
| `serve.txtar`, `feed.txtar`, and the tests of the archive, the client, the tally and spaced reads | Stricter. They gain cases. `TestAnArchiverGetsPastAFlaw` also sends its traffic more often |
| The audit fails if a newcomer's folder never comes, where it went on in silence (f89480e) | Stricter |

## `FuzzCommand` did not know that a raise can halt a replica

It required that every command which parses is applied without a halt, and failed after six seconds of fuzzing, on a raise to format level 48. That halt is promised in [the page on levels](../docs/levels.md).
The target now requires a halt for a raise beyond this binary's levels, unless the command was refused, and forbids one for any other command that parses. Our first two repairs forgot that a raise can be refused, or come after its deadline, and the fuzzer showed each. All three inputs are kept as seeds.
**Review:** the test was wrong, and is as strict. It requires the promised halt in just that case, and forbids a halt in every other.

## `FuzzAnswers` has a seed with a list of voters

A client ignores any answers in a message that has such a list or a pong, since a replica always sends those alone. The fuzzer met the pong after six minutes, and that input is kept as a seed. The target now expects those commands to end as unknown, where it would have expected their answers. `FuzzHTTP` only gained seeds.
**Review:** the test was wrong, and is as strict. The server builds each of those messages with no answers in it. A command must still end exactly once, and a message of answers is judged as before.

## `new-history.txtar` also refuses a reader at the archive's end

Five lines were added after its last step, which failed until `feed --archive` checked the history where no write follows. Nothing before them changed.
**Review:** stricter. It only gains steps.

## `s3.txtar` expects the reporter's name

It twice waits for an archive whose status ends with a lag under two seconds, and so has no trouble. Since the status gained `by` after the lag, neither pattern could match.
Both now require `by` there, and still allow no trouble. No limit, timing or load changed.
**Review:** as strict. The bound on the lag is the same, and `trouble`, which stands between the two fields, still prevents a match.

## Twin histories replace `TestRivalOverridesNeverShareAnEra`

That test was expected to fail, and asked for eras that never collide, which 21 bits cannot give. Its successors make them collide, and require two names and logs that do not mix. `twin-histories-at-level-2.txt` keeps the expected failure.
After the verb `twins`, and only then, the simulator's oracle tells terms apart by their marks, and the reckless operator takes the alarm about a twin for that about a rival. In every run it now also checks that no mark is lost. A literal in `latecopy_test.go` names its fields. `TestStormsAtTheHighestLevel` gains the reckless storm.
**Review:** as strict, by reading. Each new excuse is behind `twins`, which no earlier test sets, and `checkMarks` is a new check of every run. Under `twins` the check of final batches skips a disk that has yet to join the era, but answers are still compared by name and index. The 300 seeds of `TestTwinHistoriesNeverShareAName` passed.

## `evidence-is-lost-at-level-2.txt` is no longer expected to fail

It is now `evidence-outlives-a-restart-at-level-2.txt`. Only its comments changed, and it must pass.
**Review:** stricter. Its steps are the same, by the diff.

## The reckless operator vouches again where a whole history was lost

`TestRecklessVouchesNeverReuseAName` was stuck with seed 720481. A third override had a leader, and every disk with a batch of it was then rolled back, but one voter kept its term.
The fourth override lost one of its four voters, which halted, so it had no majority. That term then spread, and all seven asked for a `vouch`.
They must: `old-disks-begin-no-history.txt` requires that wait, and [no rule can avoid it](bugs/override-cut-short.md). The test's operator knew only `rejoin`, and not this step of the runbook.
Seed 263 of `TestTwinHistoriesNeverShareAName` met the same wait by wiping a founder that had halted, which is the open `override-cut-short-loses-its-founder.txt`.
The operator now vouches, but only if every voter asks for that, and the simulator's own records show that each disk with a batch of the era, or with its founder's vote, has been replaced. Any other wait still fails, and so does one that outlasts the `vouch`. No limit or seed changed.
**Review:** an easing, after a failure, and a narrow one. Seed 720481 was seen to fail without it and to pass with it, at 8c452ee.
The first case is beyond the promises, since a whole history's disks were replaced. The second is the open bug, which keeps its own expected failure. Only the wait is excused, and never an answer.
With the new `vouch` taken out, all the seeds of CI still passed at 2a2e18f, so CI does not lean on it. With `only-the-founder-finishes` planted, it was not used in 150 seeds. Those did not catch that bug either, and its story did.

## The audit's `noreturn` corrects the rules with a repair

At level 3, [an upgrade after a failed change of layout must be a repair](bugs/corrected-rules-keep-the-bad-conversion.md), so the episode now asks for one if the migration is still there. Its checks are unchanged.
**Review:** as strict, and it passed, with one repair. It now asks for a repair at levels 1 and 2 as well, and does not itself check that a plain upgrade is refused.

## A vouch during a roll needs force

[A disk that 1.1.0 ran may have moved](bugs/moved-disk-from-1.1.0-needs-no-force.md). So `override-in-a-roll.txtar` now requires a refusal without either flag, where it required one without `--accept-loss`, and vouches with both.
The refusal's words changed with that.
**Review:** stricter, by reading. It requires three refusals where it had one, and `vouch.txtar` still checks the old words.

## An empty volume no longer learns a term from one voter

`bootstrap-cut-short.txtar` waited until an empty voter had a1's term, and failed, since [an empty disk now takes no term from a voter that nobody seconds](bugs/learners-last-term-crashes-voters-for-good.md).
It now waits until that voter has a1's report. Its checks are unchanged. A first state that arrives after a term is still covered, by the storage's test of a bootstrap. **Review:** a small easing, after a failure. The old wait was for what the fix forbids, so it cannot come back as it was.
But no script now sends the first state to a voter that has a term. The reviewer planted a bug by which `bootstrap` skips such a voter, and this script passed. By reading, the old one would have caught it.
`TestABootstrapKeepsTheVoteOfAVoterThatWaited` covers only the disk's half. The case needs a new script, in which two voters have the state before a third returns.

## The transport's harness could hang in `Close`

`TestOnlyAnEndedPeerIsReported` hung once on a busy machine. `reach` had sent its greeting twice, and the harness's receiver held the second for a reader that never came, so closing the mesh waited for ever.
The harness now drops such a frame when it closes a voter. No check or limit changed. **Review:** as strict, by reading, and that test passed.
Three tests close a voter before they end, and none then looks at its frames. A `Close` that hangs for any other reason still hangs the test.

## The console's script resumes the sweep after its repair

`console-upgrades.txtar` paused the sweep, and relied on [a repair lifting that pause](bugs/repair-unpauses-the-sweep.md), so it failed after that fix. It now requires the repair to report the pause, resumes, and waits for the migration's end.
**Review:** as strict, by someone else's reading: every old check stays.

## The history of credit control meets `too_many_reservations` on purpose

`TestCreditControlAgreesWithTheModel` failed under `-short`: it requires that refusal to occur, and met it only by luck, which its new requests had shifted. The rules and the model agreed throughout.
Its history now ends each version with two requests that cause the refusal. Its seed, its other steps and its checks are unchanged, though added steps can shift later draws.
**Review:** as strict, by someone else's reading.

## `TestOneVotersWordRevokesNobodyForGood` raced with a later fix

It plants a name in one voter. Since [the fix for `rejoin`](bugs/rejoin-keeps-a-lost-revocation.md), a voter drops the names that its state lacks, once, after two seconds of serving. On a busy machine that came before the other voter had heard, and the test failed in CI. A pause of 2.5 s made it fail at once.
It now plants the name again if it has gone. Its checks and limits are the same. It passes with that pause, and fails if hearsay is never forgotten.
**Review:** as strict. The name now stays planted to the end, so only the hearer can clear it. Run with hearsay never forgotten, it fails.

## The tests of `--keep` also save dates

`TestRetentionWithstandsAJumpOfEveryClock` is no longer expected to fail. Its snapshots now have the dates that an archiver saves, and its checks are the same. `TestRetentionWithstandsAWrongClock` runs each case both as before and with dates.
**Review:** stricter. Run with the dates ignored, the first fails. It covers dated snapshots alone: those of release 1.1.0 have no defence against that jump.

## `lossy/kafka.txtar` is no longer expected to fail

It required an exporter to send some write with no word from the operator on where the histories part, which nothing records. It now gives that index, and requires the topic to hold exactly the kept writes and the new one. Its Go test is renamed `TestAnExporterCatchesUpAfterALoss`.
**Review:** easier in one way, and stricter in another. The plain command, which the old form wanted to succeed, must now be refused, so the exporter does not recover unaided. But the old form took any one write, even the lost one, and the new one compares the whole topic. By reading.

## `TestAMigrationWaitsForRoom` forbids the refusal of reads

It required that a read of each unconverted record be refused, against promise 54. It now requires that each be answered, and that a write to each be refused.
**Review:** stricter. The bound on the overdraft now holds after the reads and the writes together. Run without the fix, it fails.

## `kafka-and-a-foreign-archive.txtar` names its history

Two steps resumed on a restored cluster with no history, which [is now refused](bugs/unnamed-reader-misses-a-restore.md). They name it, and their checks are the same.
**Review:** as strict, by reading. `kafka-after-a-restore.txtar` requires the refusal.

## Lanterna's tests follow the pools of cover

See [the entry](pools-of-cover.md).
**Review:** as strict. Run on the earlier tariff, `TestALoanHoldsNoMoreThanWasLent` and six of the tests that lost their marks were seen to fail. The model's tests were only read.
Its two removed tests checked a rule that is gone, and `TestAServiceThatOverdrawsHasItsLendersRefilled` expects a lower charge, since the rules now cover the overdraft. Four open cases in `joint_test.go` are expected failures, three of them new.

| Test | Change | Why it is as strict |
|---|---|---|
| `TestALoanHoldsNoMoreThanWasLent` | It requires three reservations of 40 s, and not four of up to 120 s | Less may be held |
| `TestAJointReportLeavesAnOvertakenReportItsCover`, `TestServicesThatGoOnApartUseTheirBundleBeforeMoney`, `TestAGrantThatAServiceUsedUpHoldsNothingMore`, `TestAServiceDoesNotReleaseWhatMayBeARatingGroupsGrant`, `TestOneServiceDoesNotReleaseTheEarlierGatewaysJointGrant`, `TestAGrantOfRelease110CoversAReportThatWasOvertaken` | No longer expected to fail | The same steps |
| `TestAServiceUsesTheBundleThatTheEarlierGatewayReserved`, `TestAServiceOfARatingGroupUsesTheBundleThatTheEarlierGatewayReserved` | Renamed, since the grant is not released. The second is no longer expected to fail | The same steps and checks |
| `TestCreditControlAgreesWithTheModel` | Its plain case of a former group reports in group 0, as the gateway does, and not in group 2 | It still requires the other group's reservation to be gone |
| Lanterna's model | It follows the new `RULES.md`: Draw, Give, `joined`, and steps 4 to 8 of a session's request. It was changed from that page alone | It compares every reply and field that it did, and agreed with the tariff at the first run |
| The model's `TestALoanIsMadeUpFor` and `TestNoMoreIsHeldThanALoan` | The lender is repaid, where an ended reservation was kept beside it | The same steps, and the same units and money are held. The first also compares the loan before it is repaid |
| The model's `TestAServiceBorrowsOnlyFromGrantsAfterItsOwn` | It is now `TestAServiceThatOverdrawsHasItsLendersRefilled`, since a service borrows from its whole pool | The same steps. It compares the charge, and now the reservations too |
| The model's `TestAReportDrawsOnItsFormerGroup` and `TestOnlyTheFormerReservationsThatAreReachedEnd` | Removed, since the rules ignore `former` | `TestAJoinedReportBorrowsFromOtherGroups` and `TestALoanKeepsASessionJoined` check the rule that took its place. Three more new tests check the exchange, the mean price and the room in an upgrade |

## `move-is-refused-halfway.txtar` also checks the JSON

Its move gains `--json`, and one more check: a change that is partly made has `"unknown":true`. The other checks are the same.
**Review:** stricter, by reading.

## `mistaken-vouch.txtar` needs force

It vouched without `--force` while a running observer held more, which is [the bug](bugs/vouch-and-salvage-miss-the-observers.md) that has been fixed. So it failed in CI. It now requires that refusal, and then forces. Its other steps are the same.
**Review:** stricter. The refusal must name the observer, the new wait is for a state that lasts, and every later check stands. The story passed. It no longer shows a vouch that succeeds without `--force`.

## `TestFailover` waits out a replica that was just held up

With every link cut, it required that one call to b2 get `no_majority`. But a replica whose process has just stood still says `joining` for a moment, by design, and a client gives up on a link that is late. It failed once in CI, with its message lost. With the process paused at random, it failed in 48 of 48 runs, each time with that `joining`.
It now repeats the call while it gets one of those two, and then requires the same refusal. The balance still shows that none of the calls ran. With the same pauses, over 100 rounds passed.
**Review:** as strict on what it checks, by reading. It no longer notices a replica that is merely late to refuse. That this caused the failure in CI is an inference.

Both halves have since been made strict again. It waits until b2 says that it is cut off, and then takes no `joining`. It still repeats a call that the client gave up as late, which a pause of the process can cause.
`TestACutOffReplicaRefusesAtOnce` has the real server and client on a controlled clock, and allows one call and 50 ms. It fails with a delay of 100 ms planted in the server. `minority.txt` holds the replica itself to no delay at all.
**Review:** stricter. A replica that has said `no_majority` cannot return to that `joining`, so the wait is for a state that lasts. Both tests passed 25 runs of 25 with the process paused at random. No one test times the refusal of a whole real replica.

## Release 1.2.0

Someone who had not made the change reviewed each of these, and someone else again reviewed the reviewers' own edits. Many reviews were by reading alone. The entry of each bug says how its first reproduction was changed.

**Easier than before.** Each follows from a promise that was given up, or from an open bug.

| Change | Why | Review |
|---|---|---|
| The simulator's `lastOutage` closes the connections of the voter that it loses | [A silent death is no longer excused](bugs/price-of-an-excusal.md) | Weaker by design. `machine-dies-in-silence.txt` has the other side |
| The simulator's operator stops a removed voter that is `outlived`, in place of one that is `forsaken` | One peer's word no longer removes a voter, which is [an open bug](bugs/removed-voter-runs-on.md) | An easing for that case, which the reviewer narrowed. The old excuse is gone, and so is the audit's |

**Changed after they failed, since the test was wrong.**

| Change | Why | Review |
|---|---|---|
| The audit reads statuses and metrics as the operator, and not as a caller | Since 382b133 a replica that does not serve hides them from callers. So `perjury` failed `parted` although every replica had halted, and the checks of statuses skipped such replicas | As strict, and it sees more statuses. `perjury` and `outcast` passed. What a caller gets from such a replica is left to `TestAReplicaThatHearsNobodyGivesRecordsOnlyToOperators` |
| The audit's check of an export also reads each record's notes, and `-rate` must be at least 100 | `taint` passed with a planted bug, since `flip_bit` spoils the notes. A lower rate sent no load | Stricter, by reading. It only adds a check, which [catches that bug](promise-check.md#the-episodes-of-228b29c-can-fail) |
| The audit names the history when it reads the feed of an archive that began after an override | `archive` failed after `encore`: since c7a5884 that read is rightly refused without a name. With no override before, it reads as it did | As strict, by reading. The same writes are required |
| The audit's `collide` accepts that exactly 400 of 1,024 new keys are stored, if all the rest are refused as `key_collides` | It failed when a guess fitted, since it counted the refusal of [the fix](bugs/chosen-keys-crash-every-replica-for-good.md) as no answer. So it passed only when it missed | It accepts one more outcome, which is the documented one, and only with both exact counts. Any other unanswered call still fails. By reading |
| The oracle checks a snapshot against its own history, and requires the replica to part if the new one lacks it | Seed 2 of `TestRecklessVouchesNeverReuseAName` blamed a voter that parted 6 ms later, as it should | The old check was wrong. The new one does not fire if the boot dies within 100 ms |
| The simulator repeats the evidence of a voter's end for two seconds | Five new seeds of `TestOutages` lost the only report, where the transport makes many | Faithful to the transport. No limit or seed changed |
| `checkFinal` names a snapshot by its own era | A snapshot may reach the disk before the log's history | It also eased the check of logs, so the reviewer added one for that |
| `TestDamageNeverYieldsWrongData` allows a shorter log after a clean close, if the disk reports certain damage | The sound part of a log is now kept | As strict about silence. The rest must now be readable, and the doubt must begin within it |
| The scripts' `pause` waits until the process has stopped | On a busy machine `frozen-gateway.txtar` got an answer. We infer that its event was read before the signal took hold | Stricter, and the inference holds. On crowded cores 16 of 96 events were answered without the wait, each read before the gateway stopped, and none of 96 with it. No script pauses twice or through a wrapper. The audit's `bystanders` still allows the signal 200 ms. One later run closed the connection, yet charged the event. The shell that had started it ended during the pause. Done on purpose, that dropped the connections of six frozen gateways of six, so we infer that it woke and ended that one. 147 undisturbed runs passed. The script now prints the gateway's log |
| The gateway's test `site` lets a test replace its handler | New tests need a gateway that has stood still, or has other settings | As strict, by reading: the handler is the gateway's unless replaced |
| `TestRequestsBecomeCalls` expects another `part`, and a `former`, for a service with no rating group | [The call has changed](bugs/grants-lose-cover-across-upgrade.md) | As strict, by reading: the whole call is still compared |
| `TestRequestsBecomeCalls`, `TestTheMostEntriesWithAFormerGroupFitInACommandsFuel`, `TestAServiceLeavesAnUndatedGrantToARatingGroupAlone` and the three tests of `guesses_test.go` that use `alone` have `former` as a list of the request | [The field has moved](bugs/grants-lose-cover-across-upgrade.md). The values and the checks are the same | As strict, by reading. Each entry has the same `former` as before, and the gateway's test compares the new list in every case |
| `TestAnEventFromAFastClockIsChargedOnceAcrossTheUpgrade` is no longer expected to fail | [Its case is fixed](bugs/fast-clock-charges-twice-across-upgrade.md). The check is the same | Stricter, by reading: only the mark went |
| Lanterna's model follows the new `RULES.md`, and so do its `TestAReportDrawsOnItsFormerGroup` and `TestAnEventThatRanUndatedIsKnownByItsDatedCopy`. Its other tests only lose the entries' `former` | The rules changed for [former groups](bugs/service-releases-a-rating-groups-grant.md), [loans](bugs/a-loan-piles-up-reservations-until-4010.md) and [fast clocks](bugs/fast-clock-charges-twice-across-upgrade.md). The model was changed from that page alone. The first test keeps its cases and now compares what is left. The second expects one more refusal, and checks the old boundary on a dated event | Right, by reading each step against the page, and the tests pass. The first test gains three cases. It stopped requiring that the reservation ends, and does so again now. The second gives something up: an event that reuses the session and number of an undated one had to be charged 300 s later, and must now be refused. That is the fix's recorded cost |
| `TestCreditControlAgreesWithTheModel` sends `former` as a list, and its history gains `alternate` and `undate` | To reach the new steps. The seed, the earlier kinds of request and the checks stay, and it must meet two more cases | Stricter. It had failed on the field that moved. At f013786 it passed, and caught two planted departures from the page: in which reservations count as former, and in when they end |
| `TestAServiceDoesNotReleaseWhatMayBeARatingGroupsGrant` is expected to fail | The part of a fix that it tested [caused a worse bug](bugs/stale-grant-bills-a-bundle-in-money.md), and was undone. Its requests and its check are the same | An easing: it had to pass, and now excuses money that is granted twice. It cannot be restored without the worse bug. The rules did the same at 21d78d4, the mark names the exact failure, and the README lists it |
| Lanterna's model ends every former reservation that a draw reaches, and its `TestAReportDrawsOnItsFormerGroup` expects that | [`RULES.md` changed](bugs/stale-grant-bills-a-bundle-in-money.md), and the model was changed from that page alone. The test keeps its cases. Each now also runs with a request missing, so that the ended reservation stays and what it has left is still compared | Right by the page, and it compares more. It requires the ending again, as at 21d78d4, so the model agrees with the open bug above |
| `s3.txtar` and `kcat.txtar` expect a new field and a new header | The status and the records gained them | As strict |

**They required the bug, and now forbid it.** All were found stricter: `override-cut-short.txt` (its second vouch moved to `override-cut-short-is-run-again.txt`), `mistaken-vouch-loses-a-voter.txt`,
`TestAnArchiveHoldsTheLogUntilItIsRetired`, the codec's `checkWire`, `FuzzNews`, and the audit's `mustRetire`.

**Their set-up follows a new rule.** All were found as strict.

- `vouch` and `resolve` gained `--accept-loss` or `--force` in `override`, `bootstrapped`, `damage`, `damaged-logs`, `empty-volumes`, `excused`, `failed-log`, `flipped-bit`, `missed-override`, `mistaken-vouch`, `vouch`, `feed`, `resolve` and `new-history`, and in the audit.
  The story verbs `vouch` and `resolve` accept the loss unless told otherwise, and the oracle is not told that they did.
- `rulebook relays '*'` comes first in `bootstrapped`, `mistaken-vouch`, `caller-names`, `observers`, `permissions`, `revoke` and `relays`, and in the drill and the audit.
- Five stories and `sendAway` forge the evidence that a voter has ended, where silence was enough: `pardon`, `excused-voter-returns-to-three`, `uncommitted-excusal`, `readmitted-when-another-leaves` and `readmission-not-known-committed`.
  `price-of-an-excusal.txt` and `excused.txtar` stop the voter. Their planted bugs are still caught.
- Readers name their history in `testFeed`, in the test of a cut-off replica's revocations, and in three of the audit's episodes. `console.txtar` gives `--records`.
- The audit's `lifetime` begins its keys a minute earlier, and fails unless one expires. That is stricter.
- Lanterna's tests, the model's and the replay's generator follow the new RULES.md. The reviewer restored two checks that `TestSessionsAreForgotten` had lost. `schedule.txtar` expects its warning in a new form.
- The replay's generator gains `overtake`, which shifts its random history, and must still meet every state. The framed protocol's usual command also sets `fixed_deadline`. Three tests are no longer expected to fail. By reading, all are as strict or stricter.
- The planted bugs `waived-on-append`, `waived-while-readmitted`, `roll-overtakes-a-vouch` and `old-evidence` quote the new code, and `yield-to-a-higher-era` has a new story.
- The tests of `table`, `kept`, the server's lines, the transport's news and the list of voters follow changed signatures. `sdktest` runs at the highest level.

**Made steady, or wider.** All were found as strict or stricter.

- The story verb `upgrade` waits for the activation. `skew` also takes minutes. `log-rots-while-running.txt`, `resolve-begins-a-history.txt` and `chosen-replays-wrongly.txt` check more.
- `TestAClusterIsDestroyedAndRestored` has its module compiled before the load. `roll.txtar` builds the old release without `-trimpath`. The archive's tests compile the rules once.
- The audit's checker counts repeated upgrades to one module as one step of a rollback, where it would have required the bug. Its roll also starts from 1.1.0.
  Its episode laggard also cuts only the outgoing links, and heartbeat asks for no grace.
- The machine's histories and fuzzers, and the sandbox's, also run at level 3.
- Reviewers restored two time limits that the project's copies of reproductions had lost, in `backup-leaves-frozen.txtar` and `flipped-voters-file.txtar`, and one step of `full-quota.txtar`.

## `TestAReplicaThatFailsForAMomentMakesNoGap`

Its second half required a gap as soon as the other replica had not served lately, which is [a bug](bugs/archiver-makes-a-needless-gap.md). It now has a third voter, so that a majority lacks the log, and the gap comes once the archiver has waited its minute. Both assertions are unchanged.
**Review:** right, by reading. The old second half required a gap on one voter's word, against promise 36. The first half is harder now, since two voters lack the log.

## `TestARestoreCancelsAScheduleThatIsDue`

`Unschedule` no longer returns an error, so the test checks none. Its other assertions are unchanged.
**Review:** as strict, by reading.

## The model of Lanterna follows `RULES.md`

| Change | Why | Review |
|---|---|---|
| The model has `former`, an event's `life`, the date of an undated request, the new borrowing, and requests more than 64 behind | `RULES.md` changed. It was [written from the page alone](independent-model.md), and compares all that it did | As strict, by reading. It compares two more fields |
| `TestNoNumberIsChargedTwice` expects `too_late`, and not `repeated`, for two undated requests more than 64 behind | [`repeated` told the network that they had been charged](bugs/overtaken-report-gets-2001-uncharged.md). Both must still be declined | Right: `repeated` became a 2001, against promise 84 |
| `TestCreditControlAgreesWithTheModel` makes more kinds of request, and must meet two more states | To compare the new steps. Its seed and its earlier kinds of request are unchanged, though the added draws shift the later ones | Stricter, by reading. Every state that it had to meet is still required |
| `snapshot-from-a-later-term.txt` leaves a third voter within reach, with no part in Raft | Since [an empty disk waits for a second member](bugs/keys-that-no-list-ends.md), r4 ignored the deposed leader, and the story no longer caught the planted bug `ignore-decided`. It does again | Stricter. With that bug planted, the old story passed and the new one fails. Both pass without it |

## Further changes between fb0ebb2 and b9dd11e

Someone who wrote none of them read every change to an existing test, commit by commit. A verdict is by reading, unless it says what was run.
The reviewer's own additions, which are named below, are reviewed in the next section.

**Easier than before.**

| Change | Why | Review |
|---|---|---|
| `lanterna-from-1.1.0.txtar` expects a resend to state a `kept_until` exactly a minute before 1.1.0's (c6c4c28) | It failed once [answers left out the last minute](bugs/last-minute-at-level-2.md) | An easing: the test was right by promise 48. The fix is worth that, since a command ran twice without it, but no test showed this half of the cost. The strict form is back as `TestAResendStatesWhatAnEarlierReleaseDid`, which is expected to fail, and does |
| The audit's `kept` allows that minute while an earlier release runs (`statesTheLastMinute`). Its `lifetime` allows it for six minutes and 25 hours, at levels 1 and 2 (7b9c4e5) | The same fix | Easings, for two open bugs that now both have expected failures. Neither touches a run at level 3. The first cannot tell which release answered, so it would pass that minute from either. The reviewer planted a difference one nanosecond larger, in `TestPlantedViolationsAreFound`, and it is caught |
| `TestTwoKeysThatNeverVotedCannotRemoveAVoter`, `TestAStrangersKeyCannotLead` and `TestALearnersKeyHasNoOperatorsRights` run at level 3, and must pass (18d90e2) | They were expected failures, and the fix needs that level | Only the second kept a form for level 2. The old forms of the other two still fail there, and pass at level 3. Both are back as expected failures, with names that end in `AtLevel2` |
| `kafka-across-an-override.txtar` requires the exporter to stop (2a2e18f) | It required [a first fix that was wrong](bugs/kafka-cannot-catch-up-across-an-override.md) | Right, but it also dropped three checks: a write that the archive lacks, a wrong history, and none. All are back, and pass |
| `repair-undone.txt` requires a failed repair to stay, and `failed-conversion.txt` no longer rolls one back (b9dd11e) | They required [a first fix that was wrong](bugs/rolled-back-repair-goes-on-converting.md) | The conversion is now safe, but promise 57 is narrower: the layout has not changed, and the previous rules do not return. `TestARepairThatFailsItsProbationIsRolledBack` shows that. It passes at level 2, and is expected to fail at level 3 |
| `TestWideReckless` runs in CI, and forgives all but a panic after an election on a majority of old disks with too few vouches (1b63aea) | It ran only on request, and failed so | More than CI had, and that case is exception X6. Of 300 seeds, 21 met it and two were forgiven: 54 and 155, each a batch lost in the first era |

**The promise or the behaviour changed.**

| Change | Why | Review |
|---|---|---|
| `vouched-voter-left-a-witness.txt` requires a refusal, and `old-witness-in-a-new-history.txt` forces its vouch (623d19f) | A moved disk now refuses | Right by promise 30. The old story now stops at the refusal. Forced, it still loses an answer, but the command line then needs `--force` and names the machine. The Spin model allows more vouches than it did |
| `TestAResendThatIsSentInTimeNeverRunsAgain` uses a clock set by hand (7b9c4e5) | Its HTTP half could skip itself on a slow machine | Stricter: two levels, no skip, and the exact answer. The old form passed on the new code. `TestACopyThatIsSentInTimeDoesNotRunAgainAtLevel2` only moved, and must pass |
| `quotas.txtar` expects 200 from `/readyz` while one caller is full. It and `TestQuotasMustFitTheSmallestMachine` count more memory (c693844) | Room is kept for other callers | As strict. The 503 is still required once nobody has room, and the figures follow the new formula |
| `kafka.txtar` kills the replica that must forget its feed (e2e52a7) | A clean stop now keeps the feed | As strict. The same refusal is required, and `feed-outlasts-a-roll.txtar` has the clean stop |
| `TestASlowCopyEndsOnADiskWithoutRoomForAThirdSnapshot` expects the third snapshot to be put off (607e6e7) | It was an expected failure, and wanted room for three | Right. The copy must still end, and the next snapshot succeed |
| `TestAReplicaThatHearsNobodyGivesRecordsOnlyToOperators` expects 503 for a caller's status, and `outcast` fails on a 200 (382b133) | Promise 33 | Stricter about revoked names. A monitor must still get it |
| `TestAFifthSessionWaitsForAPlace`, `TestNoReservationMakesWay` and `TestAGrantKeepsItsTerms` expect a refusal, where a reservation made way (8757a6e) | That spent a grant's money twice | Right by promise 23. The first two were `TestAFifthSessionReplacesTheLongestSilent` and `TestTheOldestReservationMakesWay`, which required the bug |
| `TestCreditControlChecksComeInOrder` and `TestRequestsBecomeCalls` follow the limit of 204 entries and the group 0. `dated.txtar` and `late_test.go` first fill the account's 16 events. The model follows (8757a6e) | `RULES.md` changed | As strict: each still crosses the limit, and a copy must still be refused. `fullest` and `TestCreditControlAgreesWithTheModel` only gain cases |
| `TestAnObserverCannotFailAnothersCalls` runs at level 3, and must pass (e444f12) | The log no longer shows the boot | The old attack stays, as `TestAnObserverThatKnowsAnothersBootCannotFailItsCalls` |
| `removed-voter-outlives-its-witnesses.txt` runs at level 3, and must pass (18d90e2) | Removals are signed | The old story stays, as `removed-voter-outlives-its-witnesses-at-level-2.txt` |
| `only-voter-with-an-archive.txtar` waits for the restarted voter to serve before it calls it | The call raced the voter's start, and failed once on busy cores with "nothing listens there" | The call and every check stay. As strict, by reading. The wait follows a failure, but the script is about the removal, which must still be waiting afterwards |
| The planted bug `proven-founders-era-spreads` names other code | The old text is gone | Planted, it fails its story. As strict, by reading: it removes the same statement, and has the same story |
| The planted bugs `vouch-ignored-by-no-quorum` and `outcast-before-the-save` run new stories, `vouch-beside-an-excused-voter*-hears-all.txt` | In the old ones two voters are down, so [the founder now keeps its era](bugs/given-up-era-stops-the-cluster-after-a-power-cut.md), and those bugs only delay it | Planted, each fails its new story. The old stories stay. As strict, by reading: the bugs are the same, and each new story differs only in starting two voters that cannot vote. The reviewer did not plant them |
| The planted bug `only-the-founder-finishes` names other code (0ae36ef) | The old text is gone | Planted, it fails its story |
| `repair-undone.txt` and `failed-conversion.txt` require a failed repair to be rolled back, and `TestARepairThatFailsItsProbationIsRolledBack` must pass | They required [a second fix that broke promise 57](bugs/rolled-back-repair-goes-on-converting.md) | Every result is still compared. Accepting a conversion by resuming moved to `accepted-conversion.txt`. Stricter by promise 57, and they pass. They now require the previous rules, and a refusal of `resume`. `failed-repair.txt` shows that nothing is converted meanwhile |

**Stricter.**

- `outlived` is gone from the simulator (18d90e2). So `TestChangesOfVoters` can meet [the open bug of level 2](bugs/removed-voter-runs-on.md): of 1,500 seeds, 898 did. CI runs the first 300, and a change that shifts the draws may bring such a seed among them.
- The oracle's `checkStart` (1b63aea). The drill's excuse for a clock alarm, in `TestTheHostBearsOutOnlyWhatItSuffered` (6fe65f6).
- The drill's links deliver abandoned connections again, so `TestALongCutLosesTheConnectionsThatWereGivenUp` is gone with the easing that it tested (565cb01).
- The audit's `bystanders` waits for the freeze and not for 200 ms, and `-changes` ends with two more episodes (228b29c).
- These were expected failures, and must now pass with the same steps: `override-cut-short-at-level-2.txt`, `override-cut-short-by-a-learner.txt`, `TestARemovedVotersKeyCannotLeadAnEmptyDisk`,
  `TestAFifthUsageSessionIsNotGrantedTheFirstOnesMoney`, `TestAReportOfMoreThan64EntriesIsCharged`, `TestAReportOnOneServiceLeavesASilentServicesGrantAlone`, `TestAnEventFromAFastClockIsChargedOnce`, `TestAStoredEventIsChargedAfterALaterOne`
  and `TestAnObserverThatKnowsOnlyRemovedVotersFindsTheCluster`. For the last, the simulator now plays the transport's call to an observer (f5a5583), so `observer-knows-nobody.txtar` is what tests the real one.
- `TestRetentionWithstandsAWrongClock`, `TestABequestIsWholeOrUnused`, `TestAnObserverLeavesAParentThatGivesItNoSnapshot`, the stores' `conforms` and the list of planted bugs only gain cases.
  So do `observer-and-revoked-names.txtar`, `vouch-for-a-moved-disk.txtar`, `TestARequestOfManyHeadersIsChargedWhatItTakes` and `TestAReplicaWithoutAMajorityDescribesNoVersionByItsNumber` (b9dd11e).

**The same.**

- Scripts moved to five new packages (f75d3b2, d3e3eed). None changed in the move, none is missing, and a test names each folder. `LONGEST_WAIT` was only the way from the flag `-longest-wait` to `ledger`, which now reads that flag, with the same default.
- `TestNewSessionsAreRefusedBeforeRunningOnes` names its peer. The machine's scenarios may set a level. The simulator's disk tells its size, and where it was proven. The audit's `batch`, `diameter` and `export` were split for new episodes to share.
- The Spin model notes a move only in searches with an override (d9188b2), and only an override reads it.

## Further changes after 21d78d4

A second reviewer, who wrote none of them, read every change to an existing test, commit by commit. Those that had a row have their verdict there. Two are easings: `bootstrap-cut-short.txtar` lost a case, and `TestAServiceDoesNotReleaseWhatMayBeARatingGroupsGrant` is now expected to fail.
A verdict is by reading, unless it says what was run.

| Change | After a failure? | Review |
|---|---|---|
| `failed-conversion.txt` expects other words for `repair_needed` (bf54783) | The message changed | As strict. The whole text is still compared |
| `only-voter-with-an-archive.txtar` restarts the voter during the wait, and `lost-raise.txtar` tries a raise without a majority (2cd654d) | No | Both only gain steps. The second accepts any failure of that raise |
| `TestADroppedCallIsListedIfItsMethodEverWrote` moves to the command line's package (ffea5c9) | Its assertion did not fail | As strict. It has the same two cases, on a real description |
| `TestResendsAreToldFromLostCommandsBeforeASnapshot` gives commands a place in a sequence (ffea5c9) | No | Stricter. Its ten cases are unchanged, and it gains three |
| The list of planted bugs gains six (2cd1863, e86de2d) | No | Stricter. None was removed, and the three that changed have rows above |
| `signers_test.go`, `learnerskey_test.go`, `failed_repair_test.go`, `changes_test.go`, `fast_clock_test.go`, `guesses_test.go`, `events_test.go` and the model's `credit_test.go` gain tests | No | Some of the new ones are expected failures. The older tests there are unchanged, but for those with a row |
| Lanterna's model marks each event that had no date (ac51793) | `RULES.md` changed | Right by the page. It compares one more field, refuses fewer new events, and its older tests are unchanged |

**The first reviewer's own edits** (2d08429, cfd23c5) excuse nothing.

| Change | Review |
|---|---|
| `TestTwoKeysThatNeverVotedCannotRemoveAVoterAtLevel2` and `TestALearnersKeyHasNoOperatorsRightsAtLevel2` | The same, line for line, as the tests before 18d90e2 |
| `kafka-across-an-override.txtar` gets three checks back | Stricter. One pattern lacks its old words `and not elsewhere`. The reviewer put them back and ran it: the refusal is right, but is now worded otherwise |
| `TestAResendStatesWhatAnEarlierReleaseDid` | Sound. Any difference between the answers counts as the known failure, but `lanterna-from-1.1.0.txtar` allows only the minute |
| The new case of `TestPlantedViolationsAreFound` | It is at the boundary. Run without its extra nanosecond, it is not reported |
| `TestARepairThatFailsItsProbationIsRolledBack` | Right by promise 57. It has lost its mark since, and passes with the same steps |

## `repair-undone.txt` no longer expects a rollback to be refused

That refusal [was a bug](bugs/repair-cannot-be-rolled-back.md). A second `resume` takes its index, so every other expected line is unchanged. `repair-rolled-back.txt` requires the rollback, and that it converts nothing.
**Review:** right by promise 58. Run with a rollback that keeps the conversion, both scenarios fail.

## A script sends the first state to a voter that has a term again

`bootstrap-meets-a-term.txtar` has five voters, so that two have the state, and second each other, before a third returns. It has the wait that `bootstrap-cut-short.txtar` lost, and the same checks.
It fails with the planted bug by which `bootstrap` skips such a voter. The older script is unchanged.
**Review:** it restores the case that was lost. Run with that planted bug, it fails.

## The simulator's disk can owe a snapshot

It always said that it owed none, and still does unless a test sets `owesSnapshot`. Only `TestASnapshotThatWasPutOffDoesNotWaitForItsTurn` does.
**Review:** as strict, by reading. Nothing changes for any other test.

## `TestWideReckless` forgives only a lost batch

After an election on a majority of old disks that too few vouches cover, it forgave all but a panic. It now forgives only the violation `lost`, which is what the guarantees except there.
Seeds 54 and 155 hide no bug. Each has three voters, two of them struck, and only one of those under a `vouch` at the election: in 155 a crash had undone the other's. The third voter then led without the batch.
Of 1,500 seeds, 95 met such an election, three lost a batch, and none failed in another way. No seed or limit changed.
The second `vouch` of the reckless operator stays, since [no rule can avoid that wait](bugs/override-cut-short.md), and the case of the lost founder has its own expected failure. Seed 720481 no longer reaches it.
**Review:** stricter, by reading. The kind `lost` also covers the oracle's check that no batch is committed under an earlier history's name, so that is still forgiven after such an election.

## Tests that a busy machine could fail

Each was found by overloading the machine or by injecting a delay, and not in CI.
**Review:** as strict, all three. Run with a refusal that costs, the test of the pace fails. The other two were only read. The replicas of one test process now share their compiled code.

| Change | Why | Why as strict |
|---|---|---|
| `servertest` compiles each module once for the process, before any replica starts. `Manual` loads its program once. The archive's `TestMain`, which did the first part, has gone | Under the race detector a compilation takes ten seconds of a core, and every replica repeated it within a client's timeout or the wait for it to serve. On overloaded cores that failed five tests of the gateway, `TestOpenAPIDescribesRealCalls` and others | No check, limit or load has changed. The stories still compile in each process |
| `TestRequestsBeyondThePaceAreRefusedAndLeaveNoDebt` stops the clock by which the caller earns | It needed over 200 requests a second, and under the race detector it got about 280. With 6 ms for each request it failed | The same load. It now wants the exact number of refusals, and a request served 5 ms later. It fails if a refusal costs anything |
| `failed-repair.txtar` calls at each replica before its last status | A replica that was 700 ms behind still showed the alarm | The same check, of all three |

The test of the pace was first tried under `testing/synctest`. With hundreds of goroutines in the bubble, the race detector crashed twice in a few runs (golang/go#78156 has the same message).

## Further changes after d98291b

Someone who wrote none of them read every change to an existing test. Those that had an entry have their verdict there.

| Change | Review |
|---|---|
| `TestCreditControlAgreesWithTheModel` names its last case otherwise, and gives it a part | As strict. It is the request that the gateway makes |
| The list of planted bugs gains one. `learnerskey_test.go`, `lost_test.go`, `embedded_test.go`, `jump_test.go`, `joint_test.go`, `loan_test.go`, `lossy_test.go`, `mending_test.go`, `archiver_level_test.go` and `scheduled_probation_test.go` gain tests | Stricter. Some of the new ones are expected failures |
| `kafka-after-a-restore.txtar`, `batch-credentials.txtar`, `salvage-between-histories.txtar`, `TestWhatAKilledArchiverLeftDoesNotStopTheNextSnapshot` and `TestAVoterSavesAnArchiveThatItHasOnlyHeardOf` gain steps | Stricter |
| `TestALateReplicaStillAnswersACallOfASequence` skips its case "it never answers" under `-short` | That case no longer runs under the race detector. CI's full run has it |

The reviewer mended two new tests that a busy machine could fail. Nobody else has reviewed these two changes.

| Change | Why | Why as strict |
|---|---|---|
| `TestALateReplicaStillAnswersACallOfASequence` sends another call if the client took two seconds to move | By then it may rightly have dropped the silent replica. With the other replicas held for 3 s, it failed | Time alone decides that, before the answer is seen. Each call must have run once. It passes with that delay, and fails without the fix |
| `retire-at-a-learner.txtar` waits until `voters add` waits for the learner, and then for the learner's own alarm | It could kill that command before it had written the learner's folder, and took the voter's alarm for the learner's | The same checks. Another engineer read this and the change to `client/sequence_test.go`, and found both as strict |

## Changes between 1ae3293 and d98291b that were not named here

These files lost lines. Several were covered above by a test's name, or in general words. Each verdict is by reading.

| File | Change | Review |
|---|---|---|
| `api/voters/voters_test.go`, `table_test.go`, `flat_test.go`, `scenario_test.go` | They follow a signature. A scenario may set a level | As strict |
| `changing_test.go`, `recovering_test.go` | They gain verbs, and either earlier release can be built | As strict. `drop-last-minute` serves an easing that is recorded above |
| `framed/decode_test.go`, `kept_test.go` | The usual command sets one more field. Half of the fingerprints use the upper 32 bits | As strict |
| `overlay_test.go` | It follows the recorder, and bounds the undo log | Stricter |
| `transport/harness_test.go` | `Close` drops frames that nobody has taken | As strict |
| `news_test.go`, `cluster/fuzz_test.go` | A peer's word no longer changes a replica's own list, so they wait for the removal, and check who is removed | Stricter. `FuzzNews` now calls `Hear`, and no longer `Follow` |
| `lint_test.go`, `record_test.go`, `safety.pml` | New packages and a rule; three more states and a raise; a head start | Stricter |
| `cold-start.txt`, `split-three-ways.txt`, `wrong-choice-after-restarts.txt` | Each `resolve` that must be refused accepts a loss, and the one that must succeed in the second story does not | As strict: the refusals stand even so. The third story's last `resolve` accepts a loss. Run without that, it is rightly refused, since every voter has restarted |
| `hostcall_test.go`, `machine/fuzz_test.go` | They also run at level 3, where a bulky call may be refused | Stricter. Level 1 excuses nothing new |
| `codec_test.go` | The JSON of a string that is not UTF-8 must not decode as another string | Stricter about U+FFFD. But it takes that refusal as proof of such a string, so it would miss a sound one that was written in base64 |
| `server/feed_test.go` | It reads the index once | As strict, and steady |
| `quotas_test.go`, `archive_test.go`, `archives_test.go`, `storage/damage_test.go`, `translate_test.go`, the model's `rules_test.go`, `tariff_test.go`, the drill's `archive_test.go` and `incident_test.go`, and `wan/link_test.go` | Recorded above, by the names of their tests | Those verdicts stand |
| The audit's `archives.go`, `operators.go`, `overrides.go` and both files `steering.go` | Recorded above, by episode or flag | Those verdicts stand |
| `sim/outage.go` | A voter that moves also takes its disk along if a blank one would break rule 16 for any membership (ba2c8e2) | As strict for a fixed, odd number of voters, where the older condition implies it. Its other two changes are recorded above |

## Lanterna's tests of cover: one service has a single part

The gateway now gives one service of a rating group the part 2^32 plus its identifier, so `translate_test.go` expects that in place of a hash.
`TestAServiceThatOverrunsItsGrantLeavesItsNeighboursAlone` and `TestShortHistoriesKeepTheirCover` name single services in the same way, and their checks are as they were. Overshoots beside lists have new tests in `overshoot_test.go`.
The search has three more kinds of network, and `TestTheFullestAccountFitsTheLimits` has more requests. See [the entry](pools-of-cover.md#overshoots).
**Review:** `TestAServiceThatOverrunsItsGrantLeavesItsNeighboursAlone` is narrower. Run with its old parts, which now stand for lists of services, it fails: the neighbour lends 5 s, and keeps their money as a margin. For one service it is as strict.
The rest is as strict, by reading. The search's five older kinds keep their checks. The three new ones check points 5 to 7 and the count of seconds, in place of points 1 to 4.

## Lanterna's model: margins in place of refills

The model follows the new RULES.md: `margin`, single parts, who may borrow, the allowance, pools in doubt, no refill step, and the room of a pooled account in an upgrade. It was changed from that page alone, without reading the tariff.
Three of its tests expected the old rules, and still compare the exact charge and whole reservations:

- `TestAServiceThatOverdrawsHasItsLendersRefilled` is now `TestTheLendersToAnOvershootKeepMargins`. It also checks that a margin cannot be granted, and follows the price.
- `TestAnOvertakenRequestLeavesALaterGrantCovered` expects the same money to be set aside, one unit's worth of it as a margin.
- In `TestAJoinedReportBorrowsFromOtherGroups`, a report under a rating group borrows from group 0 only through the earlier gateway. The case is kept for each gateway, and through the later one it now costs the price of the moment.

Three new tests cover single parts, the allowance and room. `TestCreditControlAgreesWithTheModel` also requires that its history meets a margin; its workload and seed are unchanged.
**Review:** as strict, by reading: the values are still exact. They were not checked against the page.

## Lost requests in the search of short histories

`TestShortHistoriesKeepTheirCover` has four more kinds of network, which lose requests or report usage that had no grant. Its requests through the later gateway now carry `former`, as that gateway's do.
Where each entry names one service, it also checks that a request takes nothing from the others. The earlier kinds keep their seeds and checks. Eight tests of `doubt_test.go` and `joined_test.go` are no longer expected to fail, and one of them now shares its steps with a new one.
**Review:** the checks are as strict, and the eight tests keep their steps and values. The new excuse, for lost requests, applies only to the new kinds.
But `former` changes the requests of the earlier kinds, and their old form no longer passes: without it, "no group, in an upgrade" lacks cover at seed 542. The gateway does send `former`, so the new form is the truer one.
With it, that kind fails at seed 6751, beyond CI's 1,500. So CI's pass does not show that cover holds in an upgrade: see [the open bug](bugs/joined-session-bills-on-another-groups-terms.md), which has a test of its own. At seed 542 too, a report draws on a newer grant and leaves an older one to expire.

## Lanterna's model: what is near an entry

The model follows the new RULES.md: former groups, the newest request, what is near an entry, the two steps of borrowing, no `lent` from an entry that may not borrow, and room for 300 s after a joined request.
It was changed from that page alone, without reading the tariff. The histories that compare the two are unchanged.

One of its tests expected the old rules. In `TestAJoinedReportBorrowsFromOtherGroups`, a grant with group 0 and part 0 is not near a report in group 1, so it costs the same but now keeps its loan and a margin.
That case is kept as "a grant not near". The old expectation is kept for a grant with the part 2^32 + 1. Both still compare the exact charge and the whole reservation.
Three new tests cover the former group, the newest request and room.
**Review:** as strict, by reading. The other four cases are unchanged, and all still compare exact values. The margin that "a grant not near" now expects is [a recorded cost](bugs/joined-usage-with-no-grant-lets-money-be-granted-twice.md) of a fix.

## Three scripts read a salvaged feed through `rulebook feed`

The file [no longer holds lines](bugs/salvaged-tail-reaches-no-reader.md). `salvage-between-histories.txtar` and `salvaged-hole/hole.txtar` look for the same patterns in what `rulebook feed --archive` prints of it.
`salvaged/kafka.txtar` is no longer expected to fail. It compares the topic with the replica's own feed, and not with the file, and kills the replica first.
**Review:** as strict, by reading. The patterns are the same, and the topic is now held to a source that the salvage did not write.

## `salvaged-hole/hole.txtar` is no longer expected to fail

It gives `salvage` the archive's place, which [the fix](bugs/salvage-feed-leaves-a-hole-after-the-archive.md) needs, and still requires the warning without that. Its survivor now restarts with no majority, and the topic must hold the whole feed.
The verb `await` now waits for a file that is not there yet, where it used to fail at once.
**Review:** stricter with `--archive`, by reading. The old script asked for that write without the flag. There the hole remains, and only the warning is required. `await` still fails if the file never matches.

## The simulated operator resumes a sweep at a replica that exists

`TestChangesOfVoters` failed at seed 3002307 with "r12 has not finished an upgrade". The storm had paused the sweep, and removed nine of twelve members.
Once a second the operator drew one member to read the pause from, and another to send `resume` to. In the minute of calm it saw the pause eight times, and each time sent `resume` to a removed member that had stopped. So no replica ever got one.
After the storm, both draws now pass over such members. The storm is the same, and so are the seeds, the limit and the checks. That seed failed every time, and now passes.
**Review:** as strict, by reading. The replicas were right to stay paused. `doorFor` already drew any voter for these commands, so the storm's draws are the same.

## Tests that one slow sync could fail

A sync of 400 ms rightly raises the alarm "its disk is slow to sync" for three seconds, as it did twice in scripts on a busy machine. These tests took that for the trouble that they look for.

| Test | It forbade | Now |
|---|---|---|
| `roll.txtar`, `roll-to-level-3.txtar` | Any alarm | The verb `no-alarm` forbids every other match in the same status, and requires that alarm to end |
| `damage.txtar` | The words "its disk" | The same verb |
| The server's `mustStillServe`, in its fuzz tests | Any alarm | `Replica.Alarms` returns the others as they were at that moment, and requires that alarm to end |
| `TestOneNameCannotHideAnothersArchive` | Any but two alarms | The same method |

They no longer notice that alarm if it is false and passes by itself. None of them is about the speed of a disk, which a test on real time cannot control.
With that alarm planted for a replica's first 25 s, `roll.txtar`, `damage.txtar`, `FuzzHTTP` and the last test each failed in one run of one, and each passed afterwards. The others were not run so.
**Review:** the old tests were wrong, and the new ones were easier in just that way. Each alarm has its own line, so the excuse hides no other.
The reviewer added `no-false-slow-disk.txt`, which forbids that alarm on the simulator's clock through restarts, a damaged log, a vouch, a raise and a new voter. It failed with each of three planted bugs: the alarm for a replica's first 300 ms, and either threshold halved.
What stays lost is a real disk layer that makes a sync slow only now and then. A process that is paused during a sync also raises the alarm, so the story pauses none.

## `lossy/kafka.txtar` requires the plain command to succeed again

The exporter [now finds where the histories part](bugs/kafka-cannot-catch-up-after-a-lossy-override.md). With the operator's credentials, which the script always had, the plain command must deliver exactly the kept writes and the new one.
The refusal and `--until` are checked as before, with credentials that may only read the feed.
**Review:** stricter, by reading. It adds an exact delivery, and every old check stands.

## `TestOrderRisesAcrossAnOverrideWithASlowClock` has a second case

Its new write may also have a lower index than the lost one, which defeats [a fix that we tried](bugs/slow-clock-lowers-kafka-order.md). The kept write moves from index 9 to 8 to make room. It is still expected to fail.
**Review:** stricter, by reading. The mark can go only once both cases pass.

## The audit's restore judged the original cluster's names twice

It checks again the commands that its backup holds. If an override came after that backup, none of those was answered during it, so the new name first showed at a much later resend, and looked unexplained. That failed seed 9407.
In the restored check alone, an earlier override now counts until the restore begins. The check of the whole history, which has the same attempts, is unchanged.
**Review:** as strict, by reading. Every attempt that the longer spans excuse has been judged by the whole history, with the true spans. They end before the restored cluster's first answer. The audit was not run for this review.

## Lanterna's model: past grants, and the grant that an entry meant

An independent tester changed `examples/lanterna/model` from RULES.md alone, without reading the tariff. No test's limits, workload or seed changed.

- An entry's draw on its own passes over those that are *past*.
- An entry's later grants no longer let it borrow, if it has some of its own.
- A single service borrows first from the one shared grant that it *meant*.
- An exchange goes at the lower of the draw's price and the price of the moment.
- The bounds of an upgrade also hold for a request with `kept` 0, if some reservation of the account has a `part`.

The model and the rules agreed at the first run. They also agreed on 28 other seeds, with added sessions whose requests cross more often: 3.5 million commands, in a run that is not kept.
The history of `TestCreditControlAgreesWithTheModel` fails if any one of the five changes is taken out of the model.
**Review:** as strict. Each of the five says what RULES.md says, by reading, and the comparison is unchanged.

## `repeated-rewrite.txtar` requires the repeat to fail

It accepted either exit status. It now requires [the error about the stuck record](bugs/repeated-upgrade-returns-early.md).
**Review:** stricter, by reading.

## Six more tests are no longer expected to fail

Five are Lanterna's: `TestTheEarlierGatewayHasRoomBesideRatingGroupsThatHaveMoved`, `TestALateOvershootLeavesTheNextGrantItsTerms`, `TestAServiceOnItsGroupsGrantTakesNoOtherServicesTerms`, `TestAServiceOnItsListsGrantLeavesNoMargin` and `TestAnExchangeOfBundledUnitsRaisesNoBill`. Its search also has one more kind of history.
The sixth is `TestRevokedArchiversAndObserversGetNothingFromAReplicaThatReachesNobody`, which now also checks what those that are not revoked still get.
**Review:** stricter. Each lost its mark and none of its checks. With the earlier tariff, each of the five failed in its known way.
The reviewer made the sixth wait until its replica says that it is cut off, since one that was only held up may serve again.

## The stories of the feed and Kafka have a package of their own

Five scripts and three tests moved to `cmd/rulebook/exporting`, so that each package fits Go's ten minutes on two cores.
**Review:** as strict. The scripts are the same bytes, and the new package runs them all.

## Four new tests allow for a replica that is held up

Commands wait three seconds for a status, so on a busy machine they may name one more replica than a test expects. The reviewer made these changes, by reading.

- `lost-first-removal.txtar` still requires its first wait to fail, and repeats it until it names the stopped voter.
- The two scripts `revoke-waits-for-a-*` let the command name others beside the replica that it must wait for. The caller's first request must still fail and show nothing. Only the words of the refusal are awaited.
- `TestVouchTakesNoFailedQuestionForNothingToLose` asks again if no question about a log was put at all.

**Review:** each is as strict, by a second reviewer's reading of the diff.
A wait that overlooks b1 never names it. Both revocations must still name the wait that the fix added, and the first request is judged at once, though a later one is not searched for a leak.
The test of `vouch` repeats no attempt that asked a question, and now fails if none ever does.
The same commit makes `TestRevokedArchiversAndObserversGetNothingFromAReplicaThatReachesNobody` wait for a narrower state, with the same checks.

## `TestAnUndeclaredForkRestartOrLostCommandFailsTheRun` waits for its cluster to start

Site B's clients give up after ten seconds, so that the planted loss of their network leaves commands unanswered. On two busy cores they once gave up while the seven replicas were still starting, before any load.
A client with the usual timeout now connects first. The load, the faults and the checks are the same.
**Review:** as strict, by reading. The wait comes before the run, and sends no write.

## Lanterna's model: only a grant that was made later makes another past

An independent tester changed `examples/lanterna/model` from RULES.md alone, without reading the tariff. A reservation with a higher `number` now makes an ended one *past* only if it also comes after it in `reservations`.
No test's limits, workload or seed changed.
**Review:** as strict. It says what RULES.md says, by reading, and the comparison is unchanged.
A second independent reviewer agrees, and saw `TestCreditControlAgreesWithTheModel` pass with the change and fail without it.

## The new `kafka-after-a-resolve.txtar` allows for replicas that are held up

Its set-up now waits for the backup from the right replica, for the dispute, and for `vouch` and `resolve` to be accepted. It then passed 21 runs of 21, twelve of them with random pauses.
**Review:** as strict, by another's reading. Only the way to the exporter's run has changed, and its checks are the same. It was not run again without the fix.

## `rehearsal-traffic.txtar` runs with the drills

It needs enough traffic that its slow rules could not keep up. Under the race detector, beside tests that filled every core, its callers once reached only 3,787 calls a second. The rules would then have taken 68% of a replica's time, so the rehearsal rightly passed them, and the script failed.
It has moved to `cmd/rulebook/pacing`, which CI runs with the drills, after the other tests. Its bytes are the same. A plain `go test ./...` on a very busy machine can still fail it.
**Review:** the test was wrong, and is as strict. By the log, the rate was not understated. Alone on six cores and under the race detector, three runs gave 386 to 506% against the limit of 70%. It still depends on the machine's speed.

## The audit's `canopy` spoils observers once they run the new version

It spoils them just after an activation, and the fault waits for their next write. Observers that were still compiling skipped ahead to a snapshot, and so dropped the fault: see Z3 in [the check of the promises](promise-check.md).
It now waits until they have reached the active version, and fails if they do not. The alarm is required as before.
**Review:** as strict, by an independent reviewer who read it and did not run it. It adds only a wait that can fail, and the same victims, fault and limit follow. While it waits the sweep goes on, so the fault may come later in that, or after it.

## `TestAFileGetsEveryAnswerThoughItsConnectionBreaks` is no longer expected to fail

Only its mark was removed, since [the bug](bugs/batch-loses-answers-at-a-failure.md) is fixed.
**Review:** as strict. Its body is the same.

## A bulky call of a sequence is skipped

`TestBulkyArgumentsHoldUpNoSequence` required that call to be answered as failed, which was [the bug](bugs/bulky-failures-outlast-a-probation.md). It now requires the refusal `skipped`, and also checks the position after a snapshot. Its other checks are the same.
`TestEveryFailureOfASequenceCountsAgainstAProbation` lost only its mark. The scenarios print a position's new count only if it is not zero, so their files are unchanged.
**Review:** as strict. `TestEveryFailureOfASequenceCountsAgainstAProbation` now ends at its first call, and would take any outcome but a failure. `TestBulkyArgumentsHoldUpNoSequence` pins that outcome and the tally. The scenarios still show any count but zero.

## A new layout is not scheduled behind a migration

The end of `dry-run-paused.txtar` and the audit's `queue` required such a schedule to be taken. `queue` then had it wait past its time, which was [the bug](bugs/schedule-waits-past-its-time.md).
At level 3, both now require a refusal while the migration is paused, and a schedule once it has ended. `queue` keeps its fault and its other checks.
`TestAScheduleWaitsForNoVote` and `TestAScheduleWaitsForNoMigration` lost only their marks.
**Review:** the old tests required the bug, and the new ones are as strict at level 3, where `queue` passed. The two unmarked tests take any refusal, but `TestAScheduleHoldsCallsUntilANewVoterHasVoted` and `queue` pin the codes.
The script had the only check that a dry run says that it would wait, so the new `dry-run-waits` keeps that, at level 2. With `-cluster`, `queue` now needs `-level` to be told of a cluster below level 3.

## The audit excuses no wait for a migration at level 3

`heldUntil` let calls run the old version after a schedule's time, until earlier migrations had ended. It now does so only at levels 1 and 2, which is only stricter. The episodes `schedule` and `queue` passed with it.
**Review:** stricter at level 3, and the same below it, by an independent reviewer who read it and did not run it. The default level is the highest, so a run against a lower cluster without `-level` can only fail more often.

## A `resolve` keeps the chosen state beside the snapshot

`resolve-overtaken-looks-final.txt` and `resolve-overtaken-is-served.txt` have lost their marks as open bugs, and are otherwise the same. The simulator counts the writing of a chosen state as a `"snapshot"`, and checks it as one, so the stories that count those mean what they did.
The opening of a story is now a function of its own, for `TestResolves`. The planted bugs `no-repeat`, `no-new-snapshot` and `snapshot-before-the-seal` follow the code that has moved.
`resolve-overtaken-is-copied.txt` is unchanged, but now passes without the rescuing snapshot. The new `rescue-after-wrong-replays.txt` and the planted bug `no-rescue` guard that instead.
**Review:** as strict, by an independent reviewer. The two stories lost only a line each, and the opening is the same. The three planted bugs that moved and the six new ones were all caught. `no-rescue-while-others-serve.txt` still fails without its condition.

## Kafka's tests of large writes allow for pieces

`TestAWriteOfAnySizeIsDeliveredWhole` asked for the whole write in one record's value, which the brokers' limit rules out. It now joins [the pieces](bugs/kafka-shortens-a-large-write.md), and compares every byte of three large writes, where it counted the keys of one.
`TestAWriteOfAnySizeIsDelivered` first drops records whose key, value, `id` and `order` repeat the one before. Their helper reads the topic to its end, and not one record for each write.
`kafka-large-write.txtar` now also requires every line whole, and the command `delivered` joins pieces for it.
**Review:** an independent reviewer found each as strict. The first now compares more, and could not pass as it stood. The second drops only exact repeats, so it would miss a small write that was sent twice, which delivery at least once allows.
`delivered` treats records without pieces as before. `batch-credentials.txtar` and `later_test.go` have only gained checks.

## Three tests of Lanterna's tariff are no longer expected to fail

`TestAKilobyteThatIsReportedInPiecesStaysCovered`, `TestLateUsageWithNoGrantLeavesAnOvertakenReportItsCover` and `TestRunningServicesOutlastTheExtraRoom` lost their marks as their bugs were fixed. Nothing else in them changed.
**Review:** as strict, by another's reading: only the marks have gone. A case like each failed on a real replica under the earlier rules, and passed under these.

## Lanterna's model: cover by the octet, and `ended_by`

An independent tester changed `examples/lanterna/model` from RULES.md alone, without reading the tariff. No test's limits, workload or seed changed.

- A reservation has `spare`, and its cover and loans go by the octet. Draws are rounded through the command's savings.
- A reservation has `ended_by`, which decides whether it is *past*.
- A request has room to replace the reservations that it removed.

`TestAnOvertakenRequestLeavesALaterGrantCovered` and `TestAnEndedGrantIsLeftToTheOvertakenReport` compare whole reservations, so they now also expect an `ended_by`. Their other values are the same.

The model and the rules agreed at the first run. They also agreed on nine other seeds, with added sessions of small data reports that cross, and of accounts over their limit: a million commands, in a run that is not kept.
The history of `TestCreditControlAgreesWithTheModel` caught eight of nine faults that were planted in the model's new steps. It never needs the new room, which only the added sessions compared.
The new `TestARequestMayReplaceWhatItRemovedBeyondTheLimit` holds the model to that rule.
**Review:** as strict, by another's reading. The two values of `ended_by` are those of the requests that ended the grants. The model's changed steps were read against RULES.md, and say the same.

## A leader challenges a boot before it doubts it

The scripted voter in `TestALatePacketFromAnEarlierBootCostsOneMoreRoll` now echoes a heartbeat after the late packet, as the library does. Its check is the same.
`late-packet-voids-a-witness.txt` has lost its mark as an open bug.
The open bug's `TestALearnersKeyCannotLeadAnEmptyDiskOfTwoVoters` passed by chance with the new timing, since a last packet of the crashed voter reached the empty disk. It now lets such packets end first, and fails as before.
The planted bugs `vain-era-spreads` and `vouch-ignored-by-no-quorum` follow a condition that now has a name.
**Review:** as strict, by an independent reviewer. A real voter sends that echo, and the new `TestARollNamesNoBootThatItDoesNotDoubt` covers the time before it. The wait only takes a lucky warning from the open bug's test, which still fails in its known way. The two planted bugs remove the same conditions; they were read, and not run.
An independent tester agrees. The first test still fails without the check for a displaced acknowledgement, and the learner's test no longer depends on chance.
Those two planted bugs, and `no-repeat`, which was made to compile again, are the same bugs, and are caught.

The tester moved `vain-era-spreads-in-a-hand-over` to the new `founder-returns-in-a-vacancy.txt`, which catches it in 20 tellings of 20, where the old story did in 9. The old story stays.
**Review** of that move: as strict, by an independent reviewer. The planted edit is the same. The new story failed with it at its first telling, with "serves history 2", and passed without it.

## Four of the simulator's searches need `-tags long`

On two cores the package exceeded Go's ten minutes. `TestOutages`, `TestChangesOfVoters`, `TestSignedChangesOfVoters` and `TestResolves` took half of its time, and have moved behind the tag, with the same seeds and checks.
CI runs them with the other long tests, and the planted bugs are built with the tag. A step of their own keeps their first 16 seeds under the race detector.
**Review:** the seeds and checks are the same, by an independent reviewer. The pattern that `.ci/run` builds for the tag names all four, and each passed two seeds with it. The planted bugs' command has the tag; it was read, and not run.
The move at first lost the race detector, and the reviewer supplied that step.

## A script called before its replicas listened

`resolve-overtaken.txtar` restarted two voters and called at once. On a busy machine it failed with "nothing listens there". It now first waits until both serve. Its checks are the same.
**Review:** as strict, by an independent reviewer who read it. The wait can only fail, b1 stays down throughout it, and the same calls and checks follow.

## A planted bug was caught only by accident

`chosen-replays-wrongly.txt` failed under `forget-own-answers` only because `resolve` was refused for another reason. That ended with [a fix](bugs/sound-voter-waits-for-a-snapshot.md) to when a voter gives in.
The story has one more check: the voters that replay wrongly must find that out before any seal. Nothing was removed.
**Review:** stricter, by an independent reviewer's reading: one check was added, which takes no time, so the rest of the story is the same. The reviewer's run of the planted bug was cut short.

## Three tests gained cases

`batch-torn.txtar` has a file that ends in zeros, and `TestRequestsBecomeCalls` two reports across a change of tariff. `TestAnObserverThatNobodyFeedsIsHeeded` ends with two checks under `--addr`. Their other cases are the same.
**Review:** stricter, by an independent reviewer's reading. Lines were only added, and no new case changes what an earlier one sees.

## Two tests wait for a stopped server's port

`TestAnArchiveDoesNotGoOnInATwinHistory` once failed in its set-up with "address already in use". It listened again at once on the port of a server that it had stopped, and `Stop` does not wait for that listener to close.
It now waits for the port, and so does `TestACallThatTheNeighboursRefuseIsServedHere`. No check has changed.
**Review:** as strict, by an independent reviewer's reading. Only the set-up waits, and a port that never comes free still fails it.

## Three more tests of Lanterna's tariff are no longer expected to fail

`TestAnUndatedEventIsKnownAfterEventsFromAFastClock`, `TestASessionOfOver32ServicesOutlastsTheExtraRoom` and `TestAStrayReportPaysForNoKilobyteAgain` lost their marks as their cases were fixed. Nothing else in them changed.
**Review:** as strict, says an independent reviewer. Only the marks went, and each of the three fails with the earlier rules.

## Lanterna's model: undated events, a stray report's spare, and room to replace

An independent tester changed `examples/lanterna/model` from RULES.md alone, without reading the tariff. No test's limits, workload or seed changed.

- An undated entry of `events` matches any date from the age of 180 s.
- An undated event's `at` is raised to the highest in `events` that is at most 120 s ahead.
- A stray report starts with the `spare` of its session's reservations.
- Only a pooled account is held to 32 replacements in one command.

`TestARequestMayReplaceWhatItRemovedBeyondTheLimit` now expects 64 reservations after 33 are removed, and not 63. The new `TestAPooledAccountReplaces32AtATime` keeps the old expectation for a pooled account.
`TestAnUndatedEventMayBeForgottenAtOnce` is now `TestAnUndatedEventIsForgottenAtOnceOnlyAfterAClockTooFast`. It keeps its case, adds clocks that are 120 s and 121 s fast, and also compares the last entry. Two more new tests cover the age of 180 s and the stray report.

The model and the rules agreed at the first run. The model's own tests fail if any one of the four changes is taken out, but the history of `TestCreditControlAgreesWithTheModel` notices only the first two.
The other two were compared with added sessions, in a run that is not kept. It agreed, and failed without either change.
**Review:** as strict, says an independent reviewer. The four changes say what RULES.md says, and no comparison was loosened. The bound of 32 is still tested on a pooled account, and an event that is forgotten at once at 121 s.
The model counts a stray report's spare as RULES.md does, so it cannot notice [the kilobyte that may go unpaid](bugs/kilobyte-in-pieces.md#a-stray-report).

## The new `salvaged-behind/damaged.txtar` decides which snapshot each replica holds

Its second part needs b1's snapshot, from the backup at index 7, to lie before the archive's end at 9. On a busy machine b1 once wrote its periodic snapshot at 9 before it was killed.
The archive then held nothing beyond the replica's data, so `salvage` refused, as documented. The replicas now write no periodic snapshots, and the set-up waits for a backup that b1 itself has made. No check has changed.
**Review:** the test was wrong, and is as strict, by an independent reviewer's reading, who asked for that wait.

## `TestAnArchiveClaimsOnlyWhatReplays` allows for a ping between its writes

It spoils the seals from its third write on, and required a restore to succeed exactly as far as `verify` claims. On a busy machine a restore of the next index once succeeded too.
A client's ping in the third write's segment gives just that result. The log's own seal confirms the earlier of the two commands, so the restore is right, and `verify` claims only whole segments.
Every claimed index must still restore, and every one from the end of that segment on must still fail. One between the two may restore only if a seal has confirmed it. Without such a ping there is none.
**Review:** the test was wrong, says an independent reviewer, who read a first version and asked for these bounds. It still catches the bug that it was written for.

## Two more stories that failed on a saturated machine

- `kafka-after-a-restore.txtar` starts an archiver after a write, and waits for that write in the archive. Once, the replica had written its periodic snapshot in between, so the archive rightly began after it. That replica now writes none.
- `rehearsal-failures.txtar` needs a rehearsal to meet a command that fails one time in 1,000. Once, a rehearsal [had only 299 calls](bugs/rehearsal-after-a-large-batch-has-few-calls.md), and said so. The story has moved, unchanged, beside `rehearsal-traffic.txtar`, and like that it still depends on the machine's speed.

**Review:** the first was wrong, and is as strict, says an independent reviewer. The second assumed more than the documents promise, but the move does ease it, and the weakness is now an open bug.
We also made CI run only six packages at a time. The reviewer found that an easing too, so it was undone.

## `kafka-after-a-restore.txtar` has one more check

The exporter's error at `other_history` must now [tell what consumers have to do](bugs/slow-clock-lowers-kafka-order.md). Nothing else in it changed.

**Review:** as strict, says an independent reviewer.

## Lanterna's model: unordered events and remainders

An independent tester changed `examples/lanterna/model` from RULES.md alone, without reading the tariff. No test's limits, workload or seed changed.

- An event that is not put last in `events` also goes into `unordered`. A copy that matches there is `ok`, costs nothing, and has its grants refused.
- A forgotten session that is *overstated* leaves its `spare` in `remainders`, where a stray report finds it.

The model and the rules agreed at the first run. Two new tests of the model cover the two lists.
The history of `TestCreditControlAgreesWithTheModel` missed 8 of the first 17 faults that were planted in the model's new steps. So the test now also records a second history, of what accounts forget.
Its first five versions caught 42 of 47 faults. One of the others drops the condition that `missing` is not 0, which by reading changes nothing: such a closed session has no reservations left.
Four are gaps: an entry that leaves `unordered` raises `undated`, a stray report moves its remainder last, a remainder has one octet too many, and a `spare` of 999 counts as overstated.

**Review:** an independent reviewer found that the model matches RULES.md, and that the test is stricter than before.

## Two checks of the audit

**`exit`** required status 0 after every SIGTERM. The episode `restarts` may send one within milliseconds of a start, and the signal then ends the process itself.
The program cannot prevent that: on a busy machine the runtime and the packages took 21 ms to reach `main`, which installs the handler before it runs any command.
The signal comes when it did. Its ending a replica is now allowed only if that had no socket just before, and logged nothing after. A replica opens its ports before it touches its data.
Seed 12016 then ran `diameter` and `restarts` twice. Beside other work on three cores it failed `upgrade` at its limit of 180 s, which we put down to starvation but did not trace. Alone it passed. Neither failed `exit`.
`TestOnlyAReplicaWithNoSocketMayDieOfSIGTERM` shows that the check still fails for a process with a socket, for another status, and for one that had begun to stop.

**`level`** compares the last tenth of a run of upgrades with the second. With `-upgrades 30` the second came while [the log's cache was still filling](promise-check.md).
The first stretch of a short run is now longer, so that the second ends with upgrade 60, as it does in a run of 300. The bounds are the same, and so is the number of upgrades between the two. Runs of 300 or more are unchanged.
Seed 9302, which had failed, then passed with 84 upgrades: memory went from 701 to 734 MiB, while 36 MiB of modules were added.

**Review:** both old checks were wrong, says an independent reviewer, and `exit` is as strict as a program can meet. Runs of 120 to 299 upgrades were already sound, and now have a later baseline, and so slightly more slack.

## `salvaged/kafka.txtar` takes no snapshot

It needs a write that is in the survivor's log, and in no snapshot. On starved cores under the race detector, the replica's periodic snapshot came first, and the exporter rightly said that the file began too late.
The replica now takes none. Every check is the same.

**Review:** it was wrong, and is as strict, says an independent reviewer.

## A replica that others keep full

`TestEveryConnectionIsServedByAReplicaThatOthersKeepFull` needed a real replica to run 19 MiB of commands within a call's ten seconds, nine times. Under the race detector that takes 0.6 s on free cores.
Beside all other packages it took over ten seconds in two runs, and the server rightly answered `timeout`. The next call on that connection was then rightly refused, since its one place was taken. So the test measured the machine.

Three tests now share its claims, and none gives 19 MiB a limit in real time:

- The test of that name makes the same requests, and wants the same answers, from a real replica that refuses every command but a connection's first.
- `TestAFullReplicaTakesOnlyFirstCommands` shows that a real replica with the same 19 MiB waiting does just that.
- `TestAFullReplicaAnswersAFirstCommand` shows in the simulator that the command behind them is answered within ten seconds, nine times.

**Review:** an independent reviewer agrees that the old test was wrong: no document promises that speed, and both refusals were right. The three are as strict about each claim.
Only the simulator now shows the answer from behind 19 MiB, and the front doors meet a stand-in for the full intake, whose refusal has the real one's code. The two tests of the server passed five times under the race detector, on busy cores.

## Scripts wait for their ports without spinning

There are 70 sets of ports, and on 32 cores more scripts than that start at once. The rest tried again with no pause, and took the cores from those that ran.
They now pause for 50 ms between tries. No script, limit or check has changed, and as many run at once as before.

**Review:** an independent reviewer read the change. The spinning was a fault of the harness. The pause comes only after a failed claim, before the script has started anything, so every script is as strict.

## The feed's window knows batches

For [a replaced result in the feed](bugs/feed-keeps-a-replaced-result.md), `Window.Load`, `Window.Holds` and `recent.Snapshot` take a batch beside the index. The three tests of `recent` that use them, and one of `replay`, pass one, and want the same as before.
`TestABequestIsWholeOrUnused` also tries a later batch with the same index. The mutant `feed-hides-a-hole` plants the same bug in the new line.

The simulator's `checkStatus` lets a status have no digest at all, but only while the replica has released nothing in the history that the status names. Any digest that is shown is checked as before.

**Review:** the old `checkStatus` was not wrong, but it demanded a digest where a status now rightly has none. The exception needs an empty digest and a history other than the one in the replica's answers, and the checks of the feed and the version come before it. So it is as strict for all that is shown.
It does not check that such a status never says `serving`. The tests of `recent` want what they did, and more. The mutant is still caught.

## `TestAnEarlierCopyThatIsPutBackIsFilledUp` also checks the mark of the end

It keeps all its checks, and gains one, which failed before [the archiver wrote that mark again](bugs/archiver-misses-an-earlier-copy.md).

**Review:** stricter, by the reading of the test's author, who did not write this change. Three lines were added.

## The audit's `mildew` puts in a foreign file that differs

It could replace a snapshot with the same bytes, since two archives may begin with copies of one snapshot. It then blamed `verify` for passing that (seed 18003).
It now waits until both archives have two snapshots, and takes a file that differs.
**Review:** as strict. It does the same ten kinds of harm, requires the same of `verify` and of the restore, and fails if no file differs.

## `TestAFunctionFullOfDetoursIsScreenedOut` expects no refusal at level 3

It required every level to refuse such a function, which release 1.2.0 accepts. So the two releases would have voted differently.
**Review:** stricter. It still requires the refusal at level 4, and now also the acceptance at level 3.

## The drills have a build tag, and scripts share a cache and a queue

The tests of `drill`, `trials` and `pacing` need `-tags drills`. CI runs them all, plain and with the race detector, on cores of their own. No seed, limit or assertion changed.
The scripts' programs take modules and machine code from [a cache](a-faster-ci.md), and CI runs at most 32 scripts on 14 cores, where it ran 70 on 32.
**Review:** every earlier step still runs. With the cache, closing a program frees no machine code, so only the drills, `pacing` and the sandbox's tests would catch a use after that.

## `TestASaveThatFailedIsTriedAgain` shares its set-up

Two new tests of retried saves use it too. **Review:** its assertions and its limit are unchanged.

## `only-a-learner-has-a-snapshot.txtar` waits for the learner's own state

Its wait also matched the state of a peer. It now matches a part of what it matched before, so it is stricter. That was not [the cause of its failure](bugs/vouch-takes-a-learner-for-ahead.md).

Fourteen other scripts had the same wait, and now have the same remedy.

## `kamailio.txtar`'s telephones answer only when both have the BYE

The story timed out once, and Kamailio logged that it could not end one side of a dialog. It sends the two BYEs one after the other, and our caller had answered the first before it sent the second.
That ended the dialog, so the second was never sent. The fault is Kamailio's, and the gateway has no part in it. The story still requires both BYEs, and the same bill.

## `from-1.2.0.txtar` takes snapshots before its first roll

It failed on a starved machine, when a new voter refused the old command line's rehearsal. That was right. A rehearsal imagines the activation at its first call,
so accounts that were provisioned in a later second get another `rollover[].expires` under v3. With a pause of two seconds before the provisioning, all 200 of its calls differed so.
The four voters that roll first now restart from snapshots, so they remember no provisioning. With the same pause, the story passes. No assertion changed.

## `dated.txtar` drops a note before it expects `too_late`

It required the refusal of a stored call that the account [can now tell from a copy](bugs/live-session-shuts-out-stored-calls.md). It now requires that call to be served, and the same refusal once a note has been dropped.
**Review:** as strict. Both sides of the new rule are required.

## `TestToolsH2specFindsNoFault` raced with an early answer

It failed once in 36 runs. h2spec opens a GET without ending it, and then sends a faulty frame on that stream. Since a1cfa00e the server answers such a GET at once and closes the stream, as RFC 9113 allows, so the fault could come too late to be judged.
The relay now makes a POST of those requests, which the server holds open as it used to hold a GET. All 146 cases still run. Keeping the stream open in the server was tried, but makes a client that never ends its GET wait for the close.
The relay also reads to the end before it closes, since a reset in place of a close failed another case once in 112 runs. Then 200 runs passed.
**Review:** as strict. The relay changes one byte of a request, and none of a faulty frame or of an answer. h2spec no longer sees a GET that is left open, which `unusual_http2_test.go` sends.

## Two simulations that passed by their draws

Moving [the snapshots' turns](when-to-snapshot.md) changed the random delays of every simulation.
`TestAPassThatTheCeilingPausedGoesOnByItself` read the leader's job as soon as any voter had answered, and crashed if the leader had yet to show it. It now waits for that, within the same time.
`TestTimersThatTheQuotaRefusesDoNotHoldUpLaterOnes` counted a pause of exactly 10 s from the operator's answer, which may come after the pause has begun. It failed for one seed in twelve before the change. It now counts from the operator's request.
**Review:** both are as strict. The first keeps its 5 s. The second still forbids any run in the pause, and its last limit now ends a little sooner.

## The tests of the snapshots' schedule

Four went with the schedule that they tested, and [have successors](retired-tests.md). `TestThePeriodFollowsTheStateAndTheTraffic` expects the new periods, in fifteen cases where it had nine.
**Review:** the two about a sweep are as strict. The two about turns were **weaker.** They had a state of 32 GB, and their successors 0.5 and 10. Neither saturated the machines, or forbade two snapshots of one voter within 70 s.
`TestALargeStateKeepsItsTurnsAndItsRestartThroughABurst` restores all that. Its limit for a restart is the target of 120 s, where the old test had 90, since the schedule now aims at 110 on purpose. Its worst case has 117 s.
In saturation, which the old test of restarts did not try either, that model gives 140 to 210 s.

## Stories and tests that met the takeover

| Test | Change | Review |
|---|---|---|
| `TestASilentSiteCostsUnder250msInEveryTelling` | It is no longer expected to fail | Stricter. It has the same 400 tellings and limit |
| `paused-heir-at-another-site` | It forbids a takeover, which had hidden a planted fault | Stricter. A line was added |
| `vote-for-an-earlier-boot` | It drops suspicions, since a takeover would end the leases that it is about | As strict. Its assertions are unchanged, and its mutant must still be caught. `TestTakeoversInStorms` has restarts with takeovers |
| `TestLosingABusyLeaderCostsLittle` | New | Seven voters have 100 ms for the leader, and 200 for its site. Three have 200 ms for the leader |
| `TestHostsThatStallAreHidden` | It came to take one p99 over four tellings, where it had one for each (d40b29b58) | **Weaker,** since the aim is for the worst window. Restored, with the same seeds and limit, and it passes |
| `TestNoTakeoverIsNeedless` | It came to ignore the first 300 ms of full cores (5bf9fcf7e) | **Weaker,** since cores can fill at once when the replicas compile. Restored, with the same seeds, and it passes |

Those last two pass for their seeds, and not for all. Twelve tellings of the first gave 31 to 49 ms, and once 75. One telling in twenty of the second [has a takeover](taking-over.md#wrong-guesses).

## Five tests of the machine set `Patience: -1`

They count turns, and [taking over from a late worker](fewer-workers.md#a-stalled-worker) adds some whenever the test's own machine is busy.
**Review:** as strict. They ask what the plan needs, and no count has changed. The comparison with one command at a time also runs with the least patience now, and the storms with all three kinds.

## The governor's and the gap's tests follow their new rules

A sweep [starts more slowly, and a gap needs answers that queue](what-callers-leave.md). So the scenes `4-*.txt` wait for up to 4 s more, `sweepAgainst` begins with a calm spell, and the gap's test has a longer wait.
**Review:** each requires what it did of the settled pace or gap, and the scenes' figures are still exact. That a sweep is near its pace within a second is no longer required, or true. The new rules have cases of their own.

## The SQLite reports' scripts

They [went with the reports](retired-tests.md). **Review: weaker,** by two cases: an IMSI that changed hands beside money in the gateways' terms, which also checked the feed, and a subscriber who has only received money.
The mirror's `sims-and-terms.txtar` now has both.

## The simulator's tests under load keep packets in order

Their links let packets overtake each other, and a closed connection overtake its last packets. TCP does neither, and that made two tests depend on their seeds. Those tests now keep each link in order, and every storm still reorders.
Their limits and seeds are the same. Their callers now send commands with ids, ignore a replica that they have left, and return from another site, as the Go client does. `-tellings` runs more seeds. See [Hiding stalls](hiding-stalls.md).
The planted faults that name sets of voters or offers follow the new text. **Review:** [sound, though both tests still fail with more seeds](reviews/changed-after-1.5.0.md).

## Smaller changes of release 1.5.0

| Test | Change | Review |
|---|---|---|
| `TestARequestThatRunsOutOfFuelIsStillChargedOnce` | Its request came to fit, and was made dearer | As strict. It still requires the reason that only running out gives, and one charge |
| `console-changes.txtar` | It ignored the status of `rulebook job`, which depends on where the sweep meets a failing key | **Weaker,** since a crash would have passed. It now takes only 0 or 1, and the same output |
| `story.Follow` | It knows a walk-through by `rulebook dev`, since not all upgrade | A little weaker as a guard against an empty script. Every step is checked as before |
| Lanterna's twin and upgrade tests | They pass over a job's steps on a refund's note, and a field that 1.4.0 lacks | As strict for all that existed. The twin also checks that each state could be imported |
| The rehearsal's tests of totals | They expect a new field | Stricter |
| `TestAKeyThatWouldHaveHadAnotherServiceIsInDoubt…` | Doubt spreads less far | As strict for the new rule. It has a partner that is in doubt, and one that is not |
| The drill's HTTP callers | They ask once for a new version's types | As strict. Every reply is still decoded and checked |
| The probation's search, and the upgrade from 1.1.0 | With `-short` they have four seeds, and none. The probation's tests compile their rules | As strict without `-short`, which CI runs too. The race detector sees fewer seeds |
| The transport's harness, and the client's test of overload | Repeats of a probe are dropped, and dials take turns | As strict. No assertion has changed, and no other frame is dropped |
| Planted faults, and tests of moved code | They follow the source's new text and names | As strict. Each plants the same fault |
| The tariff's searches | With `-short` they try fewer histories, and three tests of busy accounts are skipped | As strict without `-short`, which CI runs too. The race detector sees fewer, and they run on one goroutine |
| `servertest.Manual` | It closes its machine under its lock | As strict. No assertion has changed |
| `TestAnHeirThatCannotWinIsSoonReplaced` | It came to allow 55 ms, and not 100 | Stricter. It had passed even if a deposed leader never campaigned at once. The opposite fault fails `TestALeaderWhoseLastBatchesAreLateLetsItsHeirWin` |
| The audit, the drill and `trust.txtar` | They pass `--trust caller`, which `init` no longer assumes | As strict. They run as before, and the script also requires the new default |

## A bit that flipped behind a call's first copy

`flipped-bit.txtar` damages a log just before a call, and expects an override to lose that call. Once, on a very busy machine, the call survived. The test flipped a bit before the call's *last* copy, and a call that is sent again is logged again.
That run's log was not kept, so we infer the cause: sending the call several times under one key gives the same failure. The test now flips the bit before the first copy. With one copy that is the same bit, and no assertion has changed.
**Review:** [as strict](reviews/changed-after-1.5.0.md).

The 5G gateway now [refuses the repeat of a request that has no name](the-5g-gateway.md#a-check-of-that-argument), so four tests that expected the first answer have changed. `TestEveryVersionChargesEachRequestOnceAtEitherGateway` gives its message a reference, and `TestEqualReportsOfOneSecondAreNotTakenForCopies` numbers its containers from 1.
`TestEventsWithNoIdentifierAreToldApartByAllThatTheySay` expects the refusal. So does `TestFree5GCsClient` where nothing is numbered, and it has a new case with numbered containers. Each still checks the same charges.
**Review:** the first was weaker, since it no longer sent an unnamed event under every version. It now sends both kinds. The others are as strict.

[A file of calls is now refused under another name](bugs/batch-runs-again-under-another-name.md). So the colleague in `refund.txtar` passes a new `--key`, and still races the payer. `batch.txtar` expects 8 KiB of receipts in place of 4, and `batch-credentials.txtar` the new advice.

**Review** of those two changes, from their diffs: each test is as strict for the new behaviour, and no check of a charge or a balance is gone. `TestFullCoresCauseNoTakeoverInAnyTelling` only lost its mark as a known bug. **Review:** as strict.

The script that records level 6 filled a quota by calling until one call failed, each with a timeout of a second. On a full machine a call was ordered after that deadline, and rightly refused, so the loop ended early.
The script was wrong to hold the cluster to a second. It now repeats a late call under its key, and ends only at the quota's refusal, which both of its loops must now see. The recorded fixtures have not changed.
**Review:** the test was wrong, but our first mend was weaker, since it repeated a call after any error. It now repeats only one that is late, as the reviewer asked.

## Tests that changed with the first fixes for release 1.6.0

Each set was checked by an independent test of its fixes (a model that wrote none of them).

| Area | Verdict |
|---|---|
| Level 7, archives and the mends for slow disks | `forged_test.go` had lost the only check of when signatures begin, which `TestArchivesAreSignedFromTheRaiseThatReachesTheirLevel` restores. `bearsOut` excuses one more alarm, and only while the host's own syncs are slow. The two tests of a dead voter's ceiling follow the new 30 s, on both sides. The rest are as strict |
| The generated clients | The drivers no longer lost the answer of a write with no key. That is restored, and added for Java |
| Lanterna | As strict or stricter. `condense_test.go` had relied on the recount that was the bug |
| Replays and imports | As strict or stricter. Three tests had expected the silent omissions |
| The mirror | Stricter, but two restores in a row, one by release 1.4.0, now have only a unit test |
| Overloads | `TestCommandsWaitForASnapshotThatTheyOvertakeUnlessItHangs` is as strict. `TestACallerCannotExhaustMemory` now hoards replies under a name for each connection, and one name is covered only over gRPC |
| Voters and overrides | As strict. Five scripts that lose an archived command on purpose now say `--force` |

Nobody has checked two later changes: `TestAKillInMidWriteLeavesNoDoubt` copies a live folder again if a file vanishes meanwhile, and `TestAReplicaThatMissedAPlanShowsTheLatest` dates its plans now, since plans expire.
