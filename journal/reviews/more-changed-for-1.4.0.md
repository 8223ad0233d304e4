# More tests that changed for release 1.4.0

These came after [the first review](changed-for-1.4.0.md). Each part was read by a model that wrote none of its changes.
The tests that are called weaker here have since been made to forget again, and fail without their guards. Changes that followed the reviews' own finds were not reviewed.

## The state machine, upgrades and room

| Test | Change | Verdict |
|---|---|---|
| `TestARewriteKeepsWhatItDestroysOrHasItNamed` | More cases of garbled fields. Old rows are now kept for a field that is only added | Stricter |
| `TestARemovedFieldMustBeNamedIfSomeRecordsWereNotSeen` | Renamed. A removed field now blocks even if every record was seen, so the scheduled and uncompared cases went | Stricter |
| `rehearsal.txtar`, `rehearsal-claims.txtar`, `steps.txtar`, `console-upgrades.txtar`, and the texts in the rehearsal's tests | "records" became "keys" | As strict |
| `schedule.txtar`, `sheets.txtar` | The scheduling command is repeated if its time passed first. One more warning is expected, by its text | As strict about results. They no longer require the checks to end within 10 s at the first try, which nothing promises |
| `TestASequencesAnswerOutlastsASnapshot`, `TestOneCallersReceiptsShutOutNoOtherOnceItIsRevoked`, `TestOneBatchHoldsLittleOfALargeState`, `TestAResendIsAnsweredThoughMemoryIsFull` | Moved, and no longer expected to fail. The first three assert more | As strict, or stricter |
| `TestASequencesCallRunsOnceThoughASnapshotForgetsItsAnswer` | Runs at level 4, where that still happens | As strict |
| `TestAProbationExcusesBadInputButNoSpoiltRecord` | Nine cases for two, across a snapshot. The former "spoilt record" was an old flaw, and is now excused | Stricter |
| `TestOneCallConvertsOnlyTheRecordsThatItMayTouch` | Also counts the conversions of all tries | Stricter |
| `keep-old-x-size.txt` | The shared limit is now tested at level 4. The stuck key of level 5 was the bug | As strict. Its last case claims to reuse a dropped table's place, but has too few tables for that |
| `step-x-quota.txt`, `repair-x-rollback.txt`, `unread-write-x-stuck-conversion.txt`, `probation-x-shadow.txt`, `lost-field.txtar`, `ceiling_test.go`, `machine_test.go`, `view_test.go`, `passed_test.go`, the storage's `space_test.go` | Cases were added | Stricter |
| `TestReplicasAgreeAndChangeNothing`, and the helpers `rehearseModule` and `account` | They pass over the new warnings of uncalled methods and unset timers | As strict, since only new warnings are left out |
| `TestOldRowsAreKeptUnaskedOnlyWithAmpleRoom` | A large key now has room, and level 4 keeps none unasked | As strict, for the new rule |
| `TestShortDisksKeepTheLogThatAnArchiveLacks` | Moved. Its volume is now large enough for the promised log, and the refusal must last a minute, not 2 s | The same assertions. On a smaller volume the log now gives way, which is the fix's intent |
| `TestWakesWaitWhileMemoryIsFull` | Replaced by `TestTimersThatAddBytesWaitWhileMemoryIsFull` | As strict for timers that add bytes. The others now run, by design |
| `TestTheStateNeverOutgrowsItsMachines` | The refused key is now long-lived, it first waits for the ceiling, and the fitting quotas are smaller | As strict for the new rule. `overfill` shows that short-lived keys are refused in the end |
| `TestAVoterThatIsBarelyLargerThanTheStateStopsNoWritesUnlessItServes` | The voter's memory includes the modules, which now count | As strict |
| `TestOnlyAStateThatNearsItsMachineIsRefused`, `TestCallersCannotTakeTheLastRoomOfFullDisks`, `TestAnObserverRefusesWritesThatAVoterCannotHold`, `TestOnlyACopyFromItsSenderGetsASequencesAnswer`, the mutant `old-row-is-not-kept` | They follow renamed or moved code | As strict |

## Lanterna and sheets

| Test | Change | Verdict |
|---|---|---|
| Six tests of Lanterna's `open_test.go`, such as `TestAnEventThatWasStoredForAnHourIsChargedAfterLaterOnes` | Moved, without their marks as known bugs | As strict. The crowded-out session now meets 159 others, and the IMSI's next holder must still be served |
| `TestNoCopyIsChargedUnderAnotherCallersName`, `TestARequestFromAFastClockIsChargedOnce`, the cases of `firstUndated`, `TestADatedReportOfAForgottenSessionIsChargedOnce`, `TestAForgottenEventMayHaveRunUndated`, `TestABacklogIsChargedWhileTheUndatedEventIsRemembered` | More requests or more time, so that the account still forgets | As strict |
| `TestAnAbandonedSessionGivesBackItsMoneyAndItsPlace`, `TestOnlyASilentSessionMakesWay` | A silent session is forgotten after a day, and not after five minutes | As strict. The old assertion was of the fixed bug |
| `TestAnEventIsPaidWhollyOrNotAtAll`, `TestAnEventIsPaidWholeOrNotAtAll`, `TestBadCreditControl` | An unpaid event is `ok`, with refusals | As strict. The first also compares the whole statement |
| `TestACopyOfAnUnorderedEventSpendsNoBundle`, `TestACopyOfAnUnorderedEventIsDeclinedOnAnEmptyAccount`, `TestAnUnorderedEventIsNotPaidAgain`, `TestAnUndatedEventIsKnownAfterAFastClock`, `TestAnUndatedEntryMatchesAtAnyAge` | A copy is declined as `too_late`, and checks of how it was listed are gone | As strict about money. What went described a mechanism that was removed |
| `TestNoRequestRunsOutOfFuel`, `TestARequestOf64EntriesHasFuelToSpare` | The account also has 128 silent sessions and 280 events | Stricter |
| `TestUseUnderRelease130PutsOffTheExpiry`, `TestANoticeOfRelease130OutlastsTheUpgrade`, `TestAMissedRenewalShortensNoBundle` | More cases, and a shared helper | Stricter, or the same |
| `TestAReusedNumberIsNoRepeat`, `TestNoNumberIsChargedTwice`, `TestASessionThatGetsNothingIsNotOpened` | Only a request with the first one's date and amounts is a repeat | As strict. One second now tells two requests apart |
| `TestADatedRequestIsChargedOnce`, `TestAnAccountRemembersSixteenEvents`, `dated.txtar` | New requests that were refused are charged | As strict. The old assertions were of the fixed bug, and each copy is still refused |
| `TestARequestForQuotaNeverGetsABare2001` | Its requests are dated at the present | As strict. The assertions are the same |
| `two-callers.txtar`, `two-tables.txtar`, the gateway's `woken_test.go` | Only additions | Stricter |
| The gateway's `earlier-releases.txtar` | One rewrite has `--keep-old` | As strict about charges |
| `TestAFileIsReadAsItsAuthorMeant`, `TestARowThatIsMeantOtherwiseIsRefused` | More files. `FR,zone` must now be written `FR,="zone"` | Stricter, but for that one file, which the manual now says how to write |
| `TestALongerLifeIsNotTrustedForEarlierEvents` | None, but its 17 events are no longer forgotten | **Weaker.** With its guard removed, it and the other tests of the tariff and the gateway pass |
| `TestDatedRequestsInAnyOrderAreChargedAtMostOnce`, `TestDatedEventsInAnyOrderAreChargedAtMostOnce`, `TestAnEventThatFirstCameWithoutItsDateIsKnown`, `TestAReportThatFirstCameWithoutItsDateIsKnown` | None, but nothing is forgotten in them any more | **Weaker.** `TestNoDatedRequestIsChargedTwiceWhateverIsForgotten` and the cases of `firstUndated` cover much of that |
| `TestWhatWasGrantedIsPaidWhateverElseTheAccountDoes` | None, but its events share one name, so all but the first are now copies | **Slightly weaker.** Its charges still take all that is free |
| `TestTheFirstTermsStayUntilTheyAreReplaced` | The read of the terms is declined as `stored_terms` | As strict. It still checks the hash |

## Kafka, archives and files of calls

| Test | Change | Verdict |
|---|---|---|
| `TestOrderRisesAcrossAnOverrideWithASlowClock` | No longer an expected failure. Its body is the same | As strict |
| `TestAConsumerThatSetsItsMarkBackTakesWritesThatAreLoggedEarlier` | Renamed. The new write's order must lie above the lost one's, where it had to lie below | As strict. It asserted the fixed bug |
| `TestALossFromBeforeAResetThatSkippedStopsTheExporter` | Split in two. After a skip, exactly the writes that were not skipped must come again. The stop is still required after a change of flags | As strict. It asserted the fixed bug |
| `wantWrites`, in the Kafka tests | Its check of `follows` now also goes by `follows_at` | As strict. For a consumer that begins at offset 0, as this one does, the check is the same. It never keeps an offset across a loss, and did not before |
| `TestEachKeysStepsGoWithItsCalls` | Asks for the split form, which is now a topic's own | As strict |
| `kcat.txtar` | Also requires the headers `reset` and `follows_at` | Stricter |
| `TestKeptResultsAreConfirmedThoughTheLogIsTrimmed` | No longer an expected failure. The stand-in replica now gives a landmark, and a wrong one must be refused | As strict. A replica with no landmark is still tested, and must be refused |
| `TestASnapshotThatTheLogCannotPlaceIsUsedWithAWarning` | Renamed. The warning is required only of a snapshot that names no archive. One that names another must be passed over | Stricter |
| `TestShortDisksKeepTheLogThatAnArchiveLacks` | Moved, and runs on a volume that can promise the log. Calls must stay refused for a minute, not two seconds | As strict there. That a smaller volume refused calls for ever was the fixed bug |
| `absent-archiver-stops-a-cluster-on-small-disks.py` | Deleted. It accepted a refusal to begin the archive, which `small-disk.txtar` now requires | As strict |
| `TestASequencesAnswerOutlastsASnapshot` | No longer an expected failure. It also compares two answers' indexes and replies | Stricter |
| `TestASequencesCallRunsOnceThoughASnapshotForgetsItsAnswer` | Runs at level 4, where a snapshot still forgets | As strict |
| `TestFastTimersThatReturnFromACutMoveNoTime` | No longer an expected failure. It requires the exact time, at a fast voter too | Stricter |
| `archiving/export.txtar` | Its scheduled upgrade runs under `in-time` | As strict. No assertion changed |
| `kafka-waits-for-its-store.txtar`, `small-disk.txtar`, `TestCommandsRoundTrip` | Each gains a case | Stricter |
| `FuzzClocks`, `TestOnlyACopyFromItsSenderGetsASequencesAnswer`, `TestTheStepsAfterASalvageLeaveAConsumerEqualToTheLedger`, `backup.txtar`, and the helpers `newBank` and `idIn` | Follow a new signature, field or word | As strict |

## Overrides, voters and access

| Test | Change | Verdict |
|---|---|---|
| `founder-is-cut-off-and-restarts.txt`, `founder-returns-after-a-removal.txt`, `founder-returns-in-a-long-vacancy.txt`, `founder-returns-while-a-voter-is-away.txt` | No longer expected to fail. The steps are the same | Stricter |
| Mutants `yield-to-a-higher-era`, `vain-era-spreads`, `proven-founders-era-spreads`, `founder-forgets-a-held-era`, `resolve-is-given-up`, `learner-keeps-its-era` | Follow the new code, or are caught by another story | As strict |
| Mutants `founder-stays-outside`, `learner-waits-for-a-removed-voter` | Deleted with the code that they changed. Four new ones cover what replaced it | Sound |
| Mutants `vain-era-spreads-in-a-hand-over`, `outcast-before-the-save` | Each now removes a second, newer guard as well | Sound, as their stories are unchanged. Nothing now shows that the older guard is needed by itself |
| `lost-admission-hides-commands.txtar` | Requires `vouch` to refuse and say why, then adds `--force` | Stricter |
| `TestASnapshotThatTheLogCannotPlaceIsJudgedByItsHeader` | Renamed. Keeps the warning for an earlier release's snapshot, and adds the archive's own and another's | Stricter |
| `rotate-with-a-stale-list.txtar` | Requires `switch` to refuse and change no key, then adds `--force` | Stricter |
| `add-through-the-learner.txtar`, `grow-and-shrink.txtar`, `permissions.txtar` | Pass `--force` to `rotate switch` while the cluster is down | As strict |
| `lost-revocation.txtar` | Requires four lost revocations to be repeated, where it required one name to work again. No longer awaits the log's warning of a lost one | Stricter for the promise. The dropped call asserted the bug, and `revocation-lost-by-1.3.0.txtar` now requires the warning |
| `TestOneCallersReceiptsShutOutNoOtherOnceItIsRevoked` | Moved, runs at level 5, is no longer expected to fail, and has two more bounds | Stricter |
| The two `vouch-beside-an-excused-voter*-hears-all.txt`, and the tests in `changer_test.go`, `archives_test.go`, `fair_test.go`, the server's `export_test.go` and the budget's `fuzz_test.go` | Comments, signatures and added tests | As strict |
| `lost-first-removal.txtar` | Passes `--force` to `vouch`, as the new guard needs, and also loses the revocation of the removed voter's name | Stricter |
| `TestHTTPAcrossAnUpgrade` | Waits for a cut-off replica to say that it misses both peers. Every answer meanwhile must still be 503 | As strict |

## Later changes

Four more independent reviews, by models, read the tests that changed after a3ce132b. They also found that `bootstrap-meets-a-term.txtar`, `console.txtar` and the probation's test that `-short` skips keep their assertions. These had got weaker:

| Test | How | Now |
|---|---|---|
| `TestARevocationSignsNoOrderThatWasNeverGiven` | Its forged orders named no member, so they were dropped whoever had signed | Restored |
| `TestALossOfBothTopicsIsNotTakenForAFirstRun` | It did not check the index in the advice | Restored |
| `TestOneNameCannotHideAnothersArchive` | It retires the false archives that a revocation alone used to end | Kept: ending them left a gap in a true archive whose key was replaced |
| `TestANoticeOfRelease130OutlastsTheUpgrade` | It was replaced, since every expiry that 1.3.0 set now comes two years late | Kept: nothing shows whether such an account was used, and the subscriber has the benefit of the doubt |
| `TestASecondBacklogIsChargedAfterALongOneOfTheSameTime` | Its second backlog lies in only one gap between live events | The other case is a known issue |
| `failed-log-then-closed-connection.txt` | The replica now halts at its start, before it has a leader to lose | Narrower. `failed-save-then-closed-connection.txt` now has the leader first, and fails without the guard |

## The last changes

Four more independent reviews, by models, read the rest. They found `dated.txtar`, `s3.txtar`, `renew_test.go` and the change to the steps' model as strict as before, and so is CI with fewer racing scripts at once. These had got weaker:

| Test | How | Now |
|---|---|---|
| `TestAStuckRecordCanBeRemoved` | One clause could no longer fail, once `Swept` was derived | Restored |
| The test of the note for earlier topics | It no longer checked the note's time | Restored |
| The two expected failures of one caller's rollback | Their assertions are the same, and pass. But the flaw is not excused: the probation fails, and the version stays | Renamed. The rest is a known issue |
| `TestAProbationExcusesBadInputButNoSpoiltRecord` | Rules that open accounts which they cannot charge were rolled back. They now stay, with an alarm, since a sound version looks the same | Kept, under that known issue |
| `TestOrderRisesThoughBothTopicsAreLostWhileTimeLags` | Below level 5 it accepts that the exporter stops | Kept: no safe order is known there |
| Three scripts that begin a Kafka topic with no majority | They pass `--reset` | Kept: one checks the new refusal |
| `TestAMissedRenewalHidesNoUseOfAnAccountThatV6NeverSawUsed` | It replaced a test in which the renewal ran late | Kept. That case was right on the real programs |
| The storage's test of crashes | It passes in the error that it expects back | Kept |

Three promises got weaker too, and the manual says so. Some deletes no longer get through an overdrawn quota. In a raised cluster, a new topic's backlog of steps is not split by key. And a probation leaves to the operator what its shadow cannot judge.
