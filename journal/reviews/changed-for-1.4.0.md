# The tests that changed for release 1.4.0

A model that wrote none of the changes read each one to a test of release 1.3.0, and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `schedule-behind-a-migration.txtar`, `TestAScheduleThatFellDueIsJudgedBeforeAnOutdatedClusterServes` | They required that no call runs while an old schedule waits behind a migration. They now require the cluster to serve then | **Weaker.** They accept calls under the old version after the set time. That is stated as a cost, and has no expected failure |
| `TestAnUndatedReportOfAForgottenSessionIsRefusedAndNotCharged`, `TestAStoredEventIsRefusedAndNotChargedAfterSixteenLaterOnes`, `TestARollbackToRelease120PaysOnceMoreForABegunKilobyte` | Expected failures that ask for the right bill replace them | **Weaker in part.** Nothing bounds the harm now: that the report is refused, that the record is unchanged, and that the kilobyte is paid only once more |
| The checker of steps, `spares` | It learns from the feed whether a scheduled repair took over a job | **Weaker.** It accepts a repair that leaves an earlier job its faulty code |
| `patience-with-one-way-links.txt` | Its second half asserted a bug, and became `deaf-voter-is-excused.txt` | **Weaker.** It allows 17 s for 7, and no longer checks the margin |
| `caller-undoes-upgrade.txtar`, `kafka-large-write.txtar` | They run 1.3.0's rules, with the same sizes | **Weaker.** The first now runs at level 5, where a call that fails under both versions cannot count, so it no longer needs the refusal that it guards. Neither shows that today's Lanterna declines 20,000 services. Kafka's check is as strict |
| `TestOneCallConvertsOnlyTheRecordsThatItMayTouch` | It retries `catching_up`, and bounds each try | **Weaker in part.** It no longer requires exactly 128 conversions in all |
| `patience-needs-level-4.txt`, `patience-beside-1.2.0`, `jumps-need-level-4`, `parts-need-level-4`, `TestKeepOldIsNotSentBelowItsLevel`, the mutant `patience-at-level-3` | Level 3 is not served. `beside-level-3`, `client-of-1.2.0` and `TestNoRaiseIsOrderedBesideAnEarlierRelease` take over | As strict, but for **one lost check**: that silence from before a change of the patience counts |
| `flipped-bit.txtar` | The bit flips 500 bytes before the call that must be lost, not 1,000 before the log's end | As strict: the same fault and assertions. No reason is recorded |
| `removal-needs-the-new-majority.txt` | It drops the roll, not every append | As strict. A new guard kept the old form from reaching its fault |
| The mutant `yield-to-a-higher-era` | Another story must catch it, since two rules now guard the first | As strict. Both stories remain |
| `TestOneVotersDiskStopsNoChargeUnlessTheMajorityNeedsIt` | A dead voter's ceiling must stay at 3 s, and go after five minutes | It asserted the bug. Both ends are checked, and the cost is recorded |
| Probations in scripts, meetings, the search of steps, and the audit's `phantom`, `lapse` and checker | They use a call that newly fails | As strict, with the same counts. One test holds the old rule at level 4 |
| `repair-x-rollback`, `step-x-quota`, `timer-x-stuck-conversion`, `timers.txtar`, the eager model, the rest of the checker of steps | They follow level 5's order, holds and refusals | They asserted bugs. As exact, and no unstored step is excused |
| Lanterna's tests of rollbacks, IMSIs and dated requests, `two-tables.txtar` | They follow the mended rules. A top-up under 1.3.0's v5 may last longer than a year | They asserted bugs, or rules that changed. As exact |
| `TestALossFromBeforeAResetStopsTheExporter`, Kafka's consumers, `kcat.txtar` | A loss is sent again unless the reset skipped. Consumers heed `follows`, and expect steps by key | As strict |
| `TestACopiedFolderOutlastsAPowerCutOnceItIsSynced` | Gone with its function | Package `durable` tests more |
| `TestEveryWaitEnds`, `schedule.txtar`, two tests of rehearsals | They expect a new response or warning, or use a new fixture | As strict |
| Both `nine-voters.json`, `revoked-signer`, `TestAnOperatorsCommandsGoBeforeABacklog`, the years' audit, the drill's checks | Earlier weakenings are undone | Stricter |
| Four stories of founders, `TestOnlyADateGivesAwayACopyOfWhatIsForgotten` | They ask for the right answer, as expected failures. Another test keeps the stories' audit | Stricter |
| Rolls, raises, the audit's last release, tests that start at the lowest level | Each moves up by a release and a level. Old programs get rules of their own day | As strict |
| Six long scripts, the audit's removals, `namesake`, `rotate-with-a-stale-list`, `overtaken/kafka`, `rehearsal-beside-1.3.0`, `wireshark`, the simulator's operator | A flag or a step gets them past a new guard | As strict: the workloads are the same |
| Exports' expected lines | They require or allow the new mark `provisional` | As strict |
| The lint, CI | Wider rules for durable files and known issues, and a step for reproductions. The client may import three more packages | Stricter, but for those imports, which the fixes need |
| The rest | Mutants follow moved code, helpers follow signatures, or tests gain cases | As strict, or stricter |

## What was done about it

- Calls are refused again once an old schedule is due, and its test requires that.
- `deaf-voter-is-excused.txt` has its seven seconds and its margin back. `patience-counts-earlier-silence.txt` has the lost check.
- `caller-undoes-upgrade.txtar` runs at level 4. Today's Lanterna refuses 13,000 services as too bulky, where 1.3.0's declined 20,000, since each entry is larger.
- `step-x-schedule.txt` requires a scheduled repair to take over an earlier job.
- The bit of `flipped-bit.txtar` moved because, in one run on a crowded machine, the call survived the flip. It is an inference that later writes had followed it.
- `dated.txtar` and the model's `TestADatedRequestIsChargedOnce` required `too_late` for a request that could not be a copy. They now require it once it could be one. The script's change came after this reading.

Later, tests came to bound the harm of late requests again, and to count the total of one call's conversions. None requires that the kilobyte is paid only once more.
