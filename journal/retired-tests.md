# Retired tests

A fault test was once overwritten by accident, and nobody noticed for a whole release. So `TestNoTestVanishes` follows every test, script and story from the last release on, through the history.
One that is gone must have a row here, and each test that a row counts on must exist. A committed list of all tests would have done too, but every new test would then have had to edit one file.

It counts names, so it does not notice a case or a step that leaves a test, nor a test that goes while another of its name comes. Only [a review](reviews/changed-for-1.5.0.md) finds those.

At a release, move `lastRelease` in that test to the release's commit, and empty this table.

| Gone | Why, and what holds its cases now |
|---|---|
| `TestAFullShadowTellsAnOldFlawFromASpoiltRow` | It was an open bug of the shadow, which level 6 drops. [No program can tell those pasts apart](judging-a-probation-by-who-fails.md#failures-that-the-earlier-rules-share), so that is now a stated limit. `TestAProbationJudgesByWhoFails` holds what becomes of each |
| `javascript.txtar` | The one-call example that it ran has given way to the generated client. `TestCalls`, `TestEveryPaymentArrivesOnce` and `TestGuide` hold its cases for Node.js, and `curl.txtar` those for curl |
| `TestASecondBacklogIsChargedHoweverLongAfterTheFirst`, `TestASecondBacklogIsChargedAfterALongOneOfTheSameTime` | `TestASecondBacklogIsChargedForADayAfterTheFirst` has both of their waits, and passes. [No bounded memory](what-no-account-can-know.md) serves every wait and length |
| `TestARollbackToRelease120ChargesABegunKilobyteOnce`, `TestASessionOfRelease120KeepsItsSpareOctets`, `TestRollbacksPileUpNoTraces` | No rollback reaches an earlier release's Lanterna any more. `TestABegunKilobyteIsChargedOnceWhicheverReleaseBeganIt` checks that, and the conversion |
| `TestEachVersionReplacesThatOfRelease120AndIsRolledBack`, `TestV6ReplacesThatOfRelease130AndIsRolledBack`, `TestRandomHistoriesOutlastAnUpgradeFromRelease120AndARollback`, `TestTheCostliestRequestRunsUnderANewNameAndAfterARollback` | Likewise. `TestEachVersionOfRelease140IsConvertedAndGoesOnToTheLast`, `TestASessionByIMSIOutlastsTheConversion`, `TestRandomHistoriesOutlastTheConversion` and `TestTheCostliestRequestRunsUnderANewNameAndAfterTheConversion` have the way forward |
| `TestAClusterThatBeganOnRelease110GoesOnThroughEveryVersion` | It is `TestAClusterThatBeganOnRelease110GoesOnThroughEveryLayout`, without v2 and v4, which change only prices |
| `TestACopyOfWhatRelease130RanIsKnownUnlessItIsYoungAndForgotten` | `TestACopyUnderAnUnrelatedNameIsNotChargedAgainJustAfterTheUpgrade` now passes, with its cases too |
| `TestAMissedRenewalHidesNoUseOfAnAccountThatV6NeverSawUsed` | No renewal runs late after the conversion, so it needs no second year: `TestAnAccountThatV6NeverSawUsedLastsAYearFromItsRenewal` |
| `TestAGroupOrAListTakesNothingFromItsServicesGrants`, `TestAServiceTakesNothingFromTheRatingGroupOfItsNumber`, `TestALongReportIsChargedOnItsServicesGrantsOrRefused`, `TestASumMayNotHideAServicesGrant` | They required [the rule that billed wrongly](reports-that-cannot-be-taken-at-their-word.md). See `TestAReportDrawsOnTheBundledGrantThatItMayMean`, `TestAThirdServiceTakesNothingFromTheOthersGrants`, `TestAServiceHasAQuotaBesideTheRatingGroupOfItsNumber` and `TestALongReportIsChargedOnItsServicesGrants` |
| `TestABacklogLastsAsLongAsItsReceipts` | It was the model's, and a backlog now lasts a day. `TestAFullBacklogLastsAsLongAsItsReceipts` and `TestAfterABacklogOfOver2048OthersHaveFiveMinutes` have the bound that is left |
| `TestACopyAtAGatewayOfRelease130GetsTheFirstAnswer`, `earlier-gateway.txtar` | Gateways before 1.4.0 are not supported. `successor.txtar` has the same case for one of 1.4.0 |
| `TestTheTermsOutlastAShortOutageUnderRelease130sRules`, `TestTermsThatChangedDuringARollbackReplaceTheStoredOnesOnce`, `terms-after-a-rollback.txtar`, `stored-rules.txtar` | The gateway no longer serves the rules of 1.3.0: `TestAGatewayDoesNotStartOnTheRulesOfRelease130` |
| `TestALineThatRelease130SentWholeGoesWholeAfterALoss`, `TestRelease130CannotFollowALiftedCursor` | Exporters before 1.4.0 are not supported, and [no program can tell that one has run](an-old-exporter-leaves-no-trace.md). `TestALiftedCursorOfRelease140IsFollowed` reads the cursor that the last one saved |
| `from-1.3.0.txtar`, `rehearsal-beside-1.3.0.txtar`, `beside-level-3.txtar` | They start one release later, as `from-1.5.0.txtar`, `rehearsal-beside-1.5.0.txtar` and `beside-level-5.txtar`. The last has lost one step, which asked a replica of 1.2.0 to keep old rows |
| `client-of-1.2.0.txtar`, `client-of-1.2.0-meets-parts.txtar`, `TestACallerThatWouldOverlookABlockGetsNoAccount` | They tested the code for clients of 1.2.0, which [is gone](opening-level-6.md) |
| `harmful-at-level-4.txtar`, `removal-waits-at-level-4.txt` | They needed a cluster that serves at level 4. `beside-level-5.txtar` shows that this release orders no command there |
| `TestARaiseIsRefusedIfItWouldStopNewRecords` | The check has moved. `TestARaiseIsHeldUpIfItWouldStopNewRecords` has the same cases, and `small-disk-of-1.3.0.txtar` runs it on real programs |
| `TestAnEarlierReplicaNeitherForksNorPassesARehearsal`, `TestOnlyReplicasOfOneReleaseMustAgree` | No replica before 1.4.0 rehearses beside this release, so all must agree: `TestReplicasThatCompareWritesDifferentlyBlockARehearsal`, `TestReplicasThatDisagreeBlockARehearsal` |
| `TestTimersThatWereLeftOutAreNoPass` | Its half for level 4 is gone. The other is `TestTheTimersOfLargeKeysAreAllFollowed` |
| `TestAFileFromBeforeTheRaiseIsKnownInAnotherSpelling` | It was an open bug. [No program can pass it](bugs/batch-from-before-the-raise-runs-again.md), and no cluster of this release begins such a file |
| The case "below level 5" of a Kafka test | This release serves no cluster below level 5, and `TestOrderRisesThoughBothTopicsAreLostWhileTimeLags` keeps the same steps for an observer |
| `reports.txtar`, `reports-of-steps.txtar`, `reports-of-sims-and-terms.txtar`, `reports-with-no-balance.txtar` | They tested two SQLite reports that [the mirror](mirror.md) replaces. `lanterna.txtar` and `sims-and-terms.txtar` have the statement's cases and the reading of compressed exports, and `TestADrillUnderFaultsEndsWithTheMirrorEqualToTheExport` the total across changes of layout |
| `TestARestartStaysShortWhereverTheTurnsFall`, `TestTurnsStayApartWhileVotersDisagreeOnThePeriod` | Turns [no longer come from the clock](when-to-snapshot.md). `TestARestartStaysShortWhereverABurstFalls`, `TestAtMostTwoVotersWriteAtOnce` and `TestALargeStateKeepsItsTurnsAndItsRestartThroughABurst` check the same of the new ones |
| `TestOnlyAStateThatRestartsQuicklyYieldsToASweep`, `TestEveryOtherSnapshotYieldsToASweepUnlessARestartWouldBeLong` | A sweep now doubles only the limit of age. `TestThePeriodFollowsTheStateAndTheTraffic` has the cases for a restart, and `TestEveryOtherSnapshotYieldsToASweepUnlessTheLogIsLong` counts the snapshots by the same bounds |
| `TestManyConnectionsAreReadWholeAndInOrder`, `TestAConnectionThatReadsNothingHoldsUpNoOther`, `TestARestingPollerReadsNothingButKeepsItsAlarm`, `TestAnAdoptedConnectionFailsAsInPackageNet`, `TestAClosedPollerServesWhatItHasAndAdoptsNoMore`, `TestWithoutEpollThereIsStillAnAlarm`, `TestALongRoundIsRemembered`, `TestAGuestThatLeavesFreesItsHost`, `TestATaskMissesNoWake`, `TestASpoolNeverWaitsAndHoldsOnlySoMuch` | They tested [a poller that lost](polling-the-clients.md), and went with it. `TestAFramedCallerThatReadsNothingHoldsUpNoOther` keeps the one case that a caller can see |
| `TestACollectionComesEarlyButNotDuringACompilation` | It tested [collections that a replica started itself](what-callers-leave.md#collections), which lost, and went with them |
| `TestAKeyThatWouldHaveHadAnotherServiceIsInDoubtAndSoAreItsPartners` | Doubt now spreads only where a call would have differed: `TestAKeyThatWouldHaveHadAnotherServiceIsInDoubtAndSoIsOneThatItWouldHavePaidOtherwise` |
| `TestTheBusierAMachineIsTheLessAReplayGainsOnIt` | A replay is now reckoned from the workers: `TestAReplayGainsOnlyByTheWorkersThatCallsLeftIdle` |
| `TestAClientAtItsLimitLeavesNoGap` | It tested [a rule for the gap that was not kept](beats-and-gaps.md), and went with it |
| `TestEveryWorkerComesToEveryJob` | It tested [a way of waking workers that was not kept](waking-the-workers.md), and went with it |
| `TestAnUsherWakesAFewWritersAtATimeAndInOrder`, `TestWritersThatAreStuckOrGoneKeepNoTurn` | They tested [a way of waking writers that lost](what-a-rewrite-adds.md), and went with it |
| `from-1.4.0.txtar`, `from-1.4.0-with-faults.txtar`, `batch-of-1.4.0.txtar`, `probation-beside-1.4.0.txtar`, `rehearsal-beside-1.4.0.txtar`, `beside-level-4.txtar` | They now start one release later: `from-1.5.0.txtar`, `from-1.5.0-with-faults.txtar`, `batch-of-1.5.0.txtar`, `probation-beside-1.5.0.txtar`, `rehearsal-beside-1.5.0.txtar`, `beside-level-5.txtar` |
| `required-beside-1.4.0.txtar` | No replica of that release serves beside this one. `module-of-1.4.0.txtar` keeps the steps for its modules |
| `trust-x-raise.txtar` | Level 5 now raises itself, and nobody is asked whom to trust: `folders-of-1.4.0.txtar` |
| `TestTheRaiseWaitsForAnArchiversFirstSignedSnapshot` | That raise can no longer wait: `TestAnUnsignedArchiveGoesOnAfterItsClusterHasRaisedItself` |
| `TestTheGuardsCountAProbationsShadow`, `TestTheLastVotersOfEachLevelAreWarnedOf` | They tested what only a cluster that serves at level 5 needs |
| `TestCallersGetHalfTheRoomOfAShortVoterThatHasDied` | [That stage is gone](bugs/a-dead-voters-disk-refuses-records-for-minutes.md): `TestAShortVoterThatHasDiedHoldsTheCeilingForHalfAMinute` |
| `TestARestoreBy140BeforeAnotherLeavesNoLostRows`, `two-restores.txtar`, `restore-by-1.4.0.txtar` | They ran the mirror beside a cluster of release 1.4.0. `kept-through.txtar` and `TestLandmarksAreTrustedOnlyWhereNoneCanBeMissing` cover the same refusal |
