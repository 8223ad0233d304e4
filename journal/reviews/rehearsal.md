# Review: the rehearsal, people's files and batch answers

An independent review of [what a rehearsal compares](../what-a-rehearsal-compares.md), and of [reading files](../reading-files.md).

## Found and fixed

Each test was seen to fail first.

| Finding | Fix | Test |
|---|---|---|
| A false `passed`. Costly calls used up the replay's fuel before the one call of a method that credits 100 times the amount | The plan warns of each method that the replay never reached. A warning for every shortened replay would leave heavy rules no way to pass | `TestAMethodThatTheReplayNeverReachesIsNoPass` |
| A blank line added to a batch file made a repeat add 8,192 answers a second time. No call ran twice | An answer is known by its index and time, and not by its line | `batch-holes.txtar` |
| After a large batch, however long ago, one replica's restart gave `calls_forgotten`, which an idle cluster never clears | A replica blames the batch only if its own memory is what limits the replay | `TestCallsThatABatchOfOver8MiBPushedOutAreNoPass` |

## Attacked, and held

- **A batch across releases.** Of 400,000 top-ups, release 1.2.0's command line ran some and was killed. So did this one, on the old cluster, and it finished on the new. The balance was 400,000, with one answer for each line.
- **The fuel for comparing writes** gives no false pass: the plan warns if it runs out, which was checked by reading. The audit's rules do run it out, after some 8,000 calls.
- **Faults under load.** The audit's `rehearse` and `fright` passed once, with 425,331 commands: good rules were never blocked, and flawed ones only by the right code.
- **Mixed releases.** One voter of 1.2.0 and two of this release agreed, for either command line, with and without a change of layout.
- **The new tests** fail when the comparison of records, the count inside lists or the check of PEM blocks is taken out.
- **Files.** Some 150 variants of a batch, standard input, an HTTP body, `cluster.json`, three PEM files and a workload. None was misread, and the refusals that were read name their cause.
  A batch with reordered names or quoted numbers runs again, as the manual says. Another identity would make a batch that release 1.2.0 began start over.
- **Bodies** that are short, lack their last chunk or have a bad one got a retryable `timeout`, and nothing ran.

## The cost of the second replay

Three replicas and their load shared four cores of a busy machine, with 100,000 accounts and some 24,000 calls to replay. Each cell is two runs, in seconds.

| Rehearsal | Release 1.2.0 | This release |
|---|---|---|
| New prices, idle | 1.1, 1.2 | 1.2, 1.5 |
| New prices, at 85,000 to 110,000 calls a second | 2.0, 1.8 | 2.6, 2.7 |
| A rewrite, idle | 1.8, 1.8 | 2.0, 1.8 |
| A rewrite, under that load | 3.7, 3.3 | 3.9, 2.9 |

## Left as it is

- `method_broken` needs only one call. So an honest rise in price can block, if it would decline a rare method's only call. The plan shows that call, and `--force` goes on. A minimum would let a broken rare method through.
- `calls_forgotten` lasts on an idle cluster until calls come or it is forced, and on a busy one whose every batch replaces over 8 MiB.
- A replay that ends early can still miss a later call of a method that it did reach. The plan says how many calls it replayed.
- Half of a surrogate pair in a UTF-16 file becomes U+FFFD, as the library decodes it.

## Changed tests

| Test | Reason | Verdict |
|---|---|---|
| `TestABatchOfOver8MiBLeavesARehearsalThousandsOfCalls`, renamed | It asserts a block until the 1,000th call, and not a longer memory | Sound: it pins both sides of the limit |
| `TestRulesThatMadeAMethodReadOnlyAreRolledBack`, renamed | Such rules are now refused a probation | Sound at level 4. Level 3 remains a stated limit |
| `TestAChunkedBodyWhoseLastLineIsLateMayBeSentAgain` | No longer expected to fail | Same assertion |
| `TestRehearsalThroughTrouble`, `caller-names.txtar`, `schedule.txtar`, `console-upgrades.txtar` | Each meets a new block | Sound. The first three assert the block, and keep their old checks |
| `rehearsal-claims.txtar` | Its two versions do write differently, so it is `warned` | Sound: it asserts the difference |
| `TestReplicasAgreeAndChangeNothing` | It lets warnings about calls through, since prices differ | That also let through a comparison of writes that ended early. It now forbids that |
| `batch-holes.txtar` | Gaps that the replicas remember are filled | Stricter. The count of lacking answers is still asserted, beyond their memory |
| `TestAnswersAreGivenUpOnlyOnEachVotersOwnWord` | `Run.Lacking` is gone | Sound: `batch-holes.txtar` asserts the count that users see |
| `TestARehearsalWarnsOfAnUpgradeThatGivesUpItsRollback`, `FuzzFile` | Shared set-up, and a moved function | Same assertions |
| The lint's layers | The client may import `internal/text` and `golang.org/x/text` | Sound: gRPC brings that module already |
| The verbs `until` and `kill-after` | They pass on the environment | No assertion changed |
