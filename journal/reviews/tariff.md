# Review: one quota for each name

An independent review of [the change](../one-quota-for-each-name.md) to Lanterna's rules.

## Found and fixed

| Finding | Fix | Test |
|---|---|---|
| A session with no `kept` was granted nothing. Release 1.2.0's page let any argument be left out, and one of its own scripts did so. The refusal only served to recognize release 1.1.0's gateway | The refusal is gone | `TestASessionNeedsNoDateNoKeptAndNoRatingGroups` |
| A caller that gave no rating groups could not hold voice and data at once. Nothing is ambiguous there, since a report says which it counts | Only grants of one service are rivals | The same, and `TestANameIsGrantedUnlessItOverlapsAGrant` |
| An event that release 1.1.0 had charged was charged again: the rules no longer read `Inherited`, which stored accounts still hold | They read it again | `TestAnEventThatRelease110ChargedIsNotChargedAgain` |
| No module fitted a cluster that began on release 1.1.0. Its operator had to edit the source | `Tariff.From110` renumbers the layouts, without the conversion of that release's records | `TestAClusterThatBeganOnRelease110GoesOnThroughEveryVersion`, `earlier-releases.txtar` |

The model was changed with the rules for the first two, so for those it is no independent check.
`earlier` stays. It was made for release 1.1.0's gateway, but it also keeps any caller's dated copy of an undated request from being charged twice, which RULES.md has promised.

## Attacked, and held

- **Mixed releases, on real processes.** One session went through both gateways and both releases' rules, a rollback and a change of layout, and a copy found the other gateway's receipt. A service under Rating-Group 0 was only read, in release 1.2.0's `Label.Part`: that gateway hashes it, so gateways must go first.
- **Stored loans.** 8,000 histories with overlapping names, overshoots and crossings went from release 1.2.0's rules to these, back, and here again, with 509 live loans at the first change. No request failed, no amount went negative, and voice was counted exactly. Data was off by at most 3,120 octets in an account.
- **Fuel.** Four climbs of 700 tries reached 900,088, and 930,110 with the 64 grants that release 1.2.0 could give a session.
- **Restated grants.** The gateway takes a reservation to last twice `valid_for`, and the rules keep that true. A restated grant is never `final`, so its client asks once more and is refused.
- **Stray reports and repeats** now have tests with amounts. A repeat that finds no receipt replaces its grants at the price of that moment, as it did before. RULES.md now says so.

## Two checks that changed after they failed

- **What is available.** The search had rounded the balance and each `held` apart. It now reads exact amounts from the record, which is stricter. Sound.
- **A rollback charges a begun kilobyte again.** The search allows one kilobyte of `overrun` for each grant, for data and after a rollback only. A fix would have these rules keep a field up to date for the earlier ones alone. A test pins the exact amount, and RULES.md states it. Accepted as a limit, and not a fix.

## Deleted and changed tests

All are in `examples/lanterna/tariff`. † marks a former expected failure.

**Fixed, and now passing.** Unchanged: `TestACrossedGrantLeavesTheOtherItsTerms`†, `TestAServiceInTwoSharedGrantsTakesNoOtherServicesTerms`†, `TestAStrayReportWithNoReservationPaysForNoKilobyteAgain`†. `TestASeventeenthSessionsStrayReportGetsNoUsedOctets`† (and `TestStrayReportsShareWhatIsLeftOfAKilobyte`, which shares its helper) asks for a group instead of a list, and checks the account's total, since rounding is by account.

*Verdict:* Sound. The account's total is checked to the octet.

**Limits, replaced by passing tests of what happens:** `TestAStoredEventIsChargedAfterAnyNumberOfLaterOnes`† by `TestAStoredEventIsRefusedAndNotChargedAfterSixteenLaterOnes`; `TestAnUndatedRequestIsNotChargedAgainHoweverLate`† by `TestOnlyADateGivesAwayACopyOfWhatIsForgotten` (by default the gateway refuses such requests); `TestAnUndatedReportOfAForgottenSessionIsCharged`† by `TestAnUndatedReportOfAForgottenSessionIsRefusedAndNotCharged`.

*Verdict:* Sound. Each asserts the refusal or the double charge that the documents state.

**Deleted, since they need a grant to a list or overlapping grants, which are refused.** `names_test.go` tests the refusals, and what lists and groups then report on.
`TestAListThatOvershootsLeavesItsNeighbourItsTerms`†, `TestAHiddenOvershootLeavesItsNeighbourCovered`†, `TestNoMarginIsKeptForWhatListsHavePaidFor`†, `TestAServiceThatAlsoUsesItsGroupsGrantLeavesNoMargin`†, `TestAGrantThatIsGivenBackApartHoldsNothing`†, `TestAnEndedGrantMakesUpForALoan`, `TestALoanHoldsNoMoreThanWasLent`, `TestAMarginPaysForAReportThatTheTerminationOvertook`, `TestAJointReportLeavesAnOvertakenReportItsCover`, `TestAGrantThatIsOverDoesNotKeepAServiceFromASharedOne`, `TestAReportOnOneServiceDrawsOnTheGrantToSeveral`, `TestAReportOnOneServiceLeavesAnotherEntrysGrantAlone`, `TestAReportOnOneServiceLeavesASilentServicesGrantAlone`, `TestAServiceFindsItsCoverInAnotherServicesGrant`, `TestAServiceOnItsGroupsGrantTakesNoOtherServicesTerms`, `TestAServiceOnItsListsGrantLeavesNoMargin`, `TestServicesThatGoOnApartUseTheirBundleBeforeMoney`.

*Verdict:* Sound. Each needs a grant that is now refused.

**Deleted with the conversion of release 1.1.0's records:** `TestAGrantOfRelease110KeepsItsPrice`†, `TestAForgottenEventFromAVeryFastClockIsChargedOnce`†, `TestTheRulesReplaceThoseOfRelease110`, `TestAGrantOfRelease110CoversTheReportsOfItsGroup`, `TestAGrantOfRelease110CoversAReportThatWasOvertaken`, `TestAnEventFromAFastClockIsChargedOnceAcrossTheUpgrade`, and the case "an event under release 1.1.0" of `TestAForgottenRequestFromAFastClockIsChargedOnce`. `upgrade_test.go` tests the upgrade from 1.2.0 instead. `from110_test.go` goes from 1.1.0 by way of 1.2.0's `from110`; there `TestAnEventThatRelease110ChargedIsNotChargedAgain` stays, and takes over the two passing cases of a fast clock. The script `lanterna-from-1.1.0.txtar` gave way to gy's `earlier-releases.txtar`.

*Verdict:* One was wrongly deleted, and is back: see the third finding. An event from a clock over 120 s fast that release 1.1.0 charged can still be charged again, as RULES.md says.

**Deleted with release 1.1.0's gateway,** which the rules no longer tell from any other caller, so its sessions are not joined and get no extra room:
`TestAPooledAccountsCallsAllMoveToTheNewGateway`†, `TestAPooledSessionRenewsOver32ServicesAtOnce`†, `TestAnOvershootInAnUpgradeLeavesAnotherServiceItsTerms`†, `TestAServiceInTwoJointGrantsLeavesTheLaterOneCovered`†, `TestAReportOfNothingReleasesTheEarlierGatewaysGrant`†, `TestTheEarlierGatewaysJointGrantCoversItsSecondService`†, `TestTheEarlierGatewayKeepsTwoServicesOfAGroupApart`†, `TestTheEarlierGatewayIsToldThatACopyOfAnUnorderedEventPaidNothing`†, `TestAForgottenEventWhoseCopyLosesItsDateIsChargedOnce`†, `TestABundleCoversAServiceWhicheverGatewaysItGoesThrough`, `TestAPooledSessionHasRoomForBothGatewaysGrants`, `TestARatingGroupTakesNoOthersCoverInAnUpgrade`, `TestARatingGroupWithNoGrantLeavesAnotherCoveredAtTheEarlierGateway`, `TestAReportOfNothingLeavesTheBundleToItsService`, `TestAServiceDoesNotReleaseWhatMayBeARatingGroupsGrant`, `TestAServiceOfARatingGroupUsesTheBundleThatTheEarlierGatewayReserved`, `TestAServiceUsesTheBundleThatTheEarlierGatewayReserved`, `TestAServiceThatMovesKeepsItsOwnTerms`, `TestAServiceThatMovesLeavesNoMargin`, `TestAServiceWithNoGrantLeavesARatingGroupCovered`, `TestAnIdleGroupsExpiredGrantIsFreeBesideAServiceThatHasMoved`, `TestOneServiceDoesNotReleaseTheEarlierGatewaysJointGrant`, `TestTheEarlierGatewayHasRoomBesideASessionThatHasMoved`, `TestTheEarlierGatewayHasRoomBesideRatingGroupsThatHaveMoved`, `TestTheEarlierGatewaysGrantsLeaveRoomForNewOnes`, `TestRunningServicesOutlastTheExtraRoom`, `TestASessionOfOver32ServicesOutlastsTheExtraRoom`.

*Verdict:* Sound. They test joined sessions and extra room, which are gone, or what only that gateway sent.

**Searches, replaced by `TestRandomHistoriesKeepEveryInvariant`,** since their networks relied on overlapping grants: `TestShortHistoriesKeepTheirCover`, `TestShortHistoriesInOctetsKeepTheirCover`, `TestAGroupsGrantsArePaidHoweverTheyAreReported`.

*Verdict:* Sound. The new search tries fewer seeds by default, but checks each bill and each reservation, and catches 13 planted faults.

**Fuel, replaced by `TestNoRequestRunsOutOfFuel`** (limit 950,000, as the longest had), since they filled the account with lists or repeated names, which now get nothing: `TestTheFullestAccountFitsTheLimits`, `TestTheLongestOvertakenRequestFitsTheFuel`, `TestTheLongestRequestOfAnEmptyAccountFitsInItsFuel`, `TestTheMostEntriesFitInACommandsFuel`, `TestTheMostEntriesWithAFormerGroupFitInACommandsFuel`, `TestTheMostExchangesFitInACommandsFuel`, and two that held requests of 17 and 64 entries to 700,000: `TestTheLargestRequestOfTheFullestAccountHasFuelToSpare`, `TestTheLongestReportOfTheFullestAccountHasFuelToSpare`. `TestARequestOf64EntriesHasFuelToSpare` keeps that limit.

*Verdict:* Weaker at first: the limit of 700,000, grants to groups and sessions of 64 grants were lost. All three are back.

**Another answer is now right.**
- `TestAnExchangeOfBundledUnitsRaisesNoBill` became `TestBundledUnitsStayWithTheServiceThatReservedThem`: seconds that were granted in the world cost the world's price.
- `TestEachNumberIsChargedOnceInAnyOrder`: an overtaken update of a closed session gets `session_closed`, and not zeros.
- `TestACrossedGrantKeepsItsTermsForALateReport`: both crossed requests ask for 100 s, since they share one grant.

*Verdict:* Sound. Each new answer follows from RULES.md.

**Same assertions, with names that can be granted** (a single service or a group, for a list): `TestAKilobyteThatIsReportedInPiecesStaysCovered`, `TestAStrayReportPaysForNoKilobyteAgain`, `TestAStrayReportGetsNoOctetsThatAnotherEntryHasUsed`, `TestAServiceThatOverrunsItsGrantLeavesALaterOneCovered`, `TestAnOvershootLetsNoTopUpBeGrantedTwice` (its case of lists is gone), `TestAnOvershootTakesTheFreeBundleBeforeItsNeighbours`, `TestANeighboursTermsAreUsedOnlyOnce`, `TestAReportOnOneServiceDrawsOnTheGrantToItsGroup`, `TestWhatWasGrantedIsAlwaysPaid`, `TestWhatWasGrantedIsPaidWhateverElseTheAccountDoes`. `TestAGrantThatAServiceUsedUpHoldsNothingMore` and `TestAServiceTakesNothingFromTheRatingGroupOfItsNumber` no longer begin at 1.1.0's gateway, and the first checks the grant that follows the used-up one.

*Verdict:* Sound.

**Helpers.** `ask`, and a network with no dates, now send `kept` 300 in sessions. `TestADatedReportOfAForgottenSessionIsChargedOnce` checks the whole reply to its report. Tests moved to files by subject.

*Verdict:* Sending `kept` in every test hid the first finding. One test now leaves out every argument that it can.
