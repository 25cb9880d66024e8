# The tests of the Raft core, ported

The tests of the deleted core were the record of over 200 bugs. Each was read, and its scenario was run against [pairs](../docs/replication.md) if it still meant something.
The old tests are under the tag `last-raft`. Names are given without `Test` or `Fuzz`, and a test that kept its name has no row.

## What the port found

| found | by |
|---|---|
| One forged request for digests filled a peer's memory, and one forged reply of a repair hung it. Both loops ran up to the greatest second. | the thief that forges at random, which now changes every kind of message between stations |
| A group got its members back one at a time, which took over 20 s in 2 seeds of 24. | a scenario that had run only with Raft |
| [A writer took more than its uplink carries](bugs/a-writer-took-more-than-its-uplink-carries.md). | the station's tests |
| [A writer that heard nothing kept its place](bugs/a-deaf-writer-kept-its-place.md). | the tests of elections |
| [One machine's clock dated an epoch an hour ahead](bugs/one-machines-clock-dated-an-epoch.md). | the coordinator's tests |
| [A router missed a writer's return](bugs/a-router-missed-a-writers-return.md). | the station's tests |

None was a wrong count or status inside the fault model. Some tests that seemed to run with pairs had checked less than they said:

- Three scenarios waited for a step of Raft, which never came, and so injected no fault at it. They now strike at a fence, a close or the next epoch.
- The scenarios of copies and cuts ignored the simulation's own violations, even a contradicted frame, and asked only that no count be too low.
  They now get the whole audit. Those of copies also ask about the seconds of the fault, however long ago, and require an earlier second to be complete.
- An original that "booted" was a third copy on a new machine. It is now the original's disk and hardware.

A wrong guess: that the bug planted in the sync of frames still showed. It had become harmless, since a log is cut only on two stores' word, so it now removes that rule too.
The 28 planted bugs of deleted code have 36 successors in [the simulation](../internal/lab/sim/mutants_test.go). One more was tried, and no scenario of thieves found it in 100 s: a record made on one member's word.

## What is less strict, and why

Scenarios keep their faults, times and seed numbers. An operator's `replace-group` is left out, and a seed draws other numbers, since other messages are sent.

1. The reading is sealed before the clocks go wrong. Until then only two disks have it, and both are emptied.
2. The copies are marked as restored, or are on other machines. Unmarked, two of these scenarios give a wrong count or status, which Raft did not. That is the limit *old disks*.
3. A resend of a lost reading may be `unknown` as well as `expired`, since its second stays in doubt.
4. Three stations share three groups, so each of the one or two that are left over may cost another station one more seat.
5. A seal needs the backup. When only the link to it is lost, and syncs take 90 ms, the frame takes between 1.2 and 2 s in place of 0.5 s.
6. The seconds are unobserved until the next epoch begins, which may be 6 s after the members return, and not 2.
7. The writer's own shed reading is stamped 3 s ahead and not 4. Nothing can be logged past the mark, so such a count dies with its station, as any router's does.

Three tests of slow links kept their names, and allow one more round trip: `FramesDoNotWaitForDisksOverSlowLinks` (593 ms for 563), `ReadingsReceivedAnywhere…` and `ReadingsThatComeAround…` (625 for 585).
Raft had its followers promise a frame before the grace ended, and a pair asks its backup afterwards.
A [review](checks-reviewed.md#the-port-to-pairs) has put the old limits of these, and of 5 to 7, back as tests that are expected to fail.
With a thief as writer, only seconds from before the theft must be complete, since it may falsify its own groups.

## Reasons

| reason | meaning |
|---|---|
| limit: old disks | Several unmarked old disks of one group, of which neither the record nor a merger that is still waited for knows better. Not covered. |
| limit: clocks | Most clocks are wrong while a group has both a bad disk and an absent member. Not covered. |
| gone: Raft | Its messages, votes, snapshots, catching up and changes of membership. |
| gone: voiding | Jumps, forks and void seconds. Nothing is taken back. |
| gone: leases, witnesses, saved views, forcing | Seconds are granted by number, nodes wait for a coordinator, and no command forces progress. |
| gone: transfers | Slots are lent, and are neither acknowledged nor given back. |
| gone: a store that goes back | Nothing flows back into the store. It stops instead: `AStoreThatHasGoneBackStopsEveryLeaderUntilItIsPutRight`. |
| gone: estimates | `observed` [guesses nothing](observed.md). |

## Deleted with the Raft core

Tests on real processes are not listed.

| old test | successor, or why there is none |
|---|---|
| **cmd/stationcmd/either** | |
| AFolderOfOneReplicationIsRefusedInAClusterOfTheOther | gone: Raft |
| **coordinator/claims** | |
| AGroupsClaimToTheSlotsOfOneThatWorksDoesNotCount | `AStationCannotNameItsGroupAsAnothersBorrower` |
| OneStationCannotNameItsGroupAsAnothersDestination | `AStationCannotNameItsGroupAsAnothersBorrower` |
| ARowNamesTheStationsThatHaveLeftItsGroup | gone: a frame is believed by its chain, whoever has it |
| **coordinator/formers** | |
| ADepartureKeepsItsDateUntilTheStationComesBack | gone: a frame is believed by its chain, whoever has it |
| **coordinator/groups/lostlogs** | |
| CommitIndexesAreRecordedAFewGroupsAtATimeAndAtOnceForAMemberThatStarts | `ACalmClusterKeepsItsFirstEpochsAndWritesNoRow` |
| **coordinator/jumps** | |
| AStolenMemberCannotStretchAJumpThatIsLost | gone: voiding; `AStolenStationsReportsChangeNoOtherGroupAndABanEndsTheirHarm` |
| AStolenMemberCannotShortenALostJumpThatBothOthersReport | gone: voiding; `AStolenStationsReportsChangeNoOtherGroupAndABanEndsTheirHarm` |
| OneMemberAddsNoJumpFromBeforeANewLogBegan | gone: voiding; `AStolenStationsReportsChangeNoOtherGroupAndABanEndsTheirHarm` |
| OneMemberCannotMakeARowTooLargeByItsDoubts | gone: voiding; `AStolenStationsReportsChangeNoOtherGroupAndABanEndsTheirHarm` |
| **coordinator/leases** | |
| ALeaderWhoseMachineWasSuspendedGivesNoLeaseUntilItHasConfirmedItsTerm | `ADeposedLeaderThatWakesGrantsNothingNew` |
| ALeaderWhoseClocksBothStoodStillGivesNoLeaseUntilItHasConfirmedItsTerm | `ADeposedLeaderThatWakesGrantsNothingNew` |
| ALeaderWhoseClocksBothStoodStillGivesNoLeaseToAStationThatItHadNeverHeard | `ADeposedLeaderThatWakesGrantsNothingNew` |
| ALeaderThatWasSuspendedWithAStationGivesItNoLeaseIfEitherWallClockWentOn | `ADeposedLeaderThatWakesGrantsNothingNew` |
| AGrantorThatMayBeACopyDoesNotMakeUpAMajority | `StationsOnOtherMachinesDoNotSpeakForTheMembersThatGoOnBeyondACut` |
| ANewLeaderGivesLeasesAndTakesQueriesWhileMostStationsAreAway | `ANewLeaderGrantsSecondsWhileMostStationsAreAwayOrEachCommitIsSlow` |
| ANewLeaderGivesLeasesThoughEachCommitTakesLongerThanAHeartbeat | `ANewLeaderGrantsSecondsWhileMostStationsAreAwayOrEachCommitIsSlow` |
| ALeaderWhoseClocksBothStoodStillGivesNoLeaseToAStationThatHadRestarted | `ADeposedLeaderThatWakesGrantsNothingNew` |
| ALeaseOnTransferredSlotsNamesTheEarlierOfTheHomesTimeAndTheClusters | gone: leases |
| AStationKnowsHowOldItsLeaseIs | gone: leases |
| ACoordinatorsLeaseLastsForThePromisedTenSeconds | gone: leases |
| **coordinator/members** | |
| ALeaderWithFewHeartbeatsReplacesNobody | `EveryGroupHasItsSeatsAgainAfterTheLeaderHasHeardFewStations` |
| ALostGroupWaitsForTheOperator | `EveryGroupWithASurvivorSavesAgainWithinHalfAMinute` |
| AGrantorThatWasStartedElsewhereCountsOnlyIfItsEarlierProcessHasStopped | `StationsOnOtherMachinesDoNotSpeakForTheMembersThatGoOnBeyondACut` |
| ASecondEmptyMemberInANewPlaceIsAdmittedOnlyOnceTheFirstHasVoted | `StationsOnOtherMachinesDoNotSpeakForTheMembersThatGoOnBeyondACut` |
| AGroupWhoseMembersReportButElectNobodyCanBeReplacedInTheEnd | gone: forcing; a stalled epoch is fenced: `ThePromisesHoldWhileAMemberIsDead` |
| **coordinator/partial** | |
| AFormerMemberStaysAWatcherAndSoDoesOneThatAsks | `PartialViewsStayCurrentThroughLossesRepairsAndFailovers` |
| **coordinator/plan/placement** | |
| EveryStationLeadsOneLogAndFollowsTwo | `EveryStationWritesItsOwnGroupAndHasFewOtherSeats` (4) |
| CopiesAreKeptApart | `MembersAreInDifferentZonesWheneverThreeExist`; members now span territories on purpose |
| AFormerMemberThatStillHoldsTheLogReplacesOneThatIsDown | gone: Raft |
| **coordinator/replace** | |
| AGroupIsNotReplacedWhileHalfOfItsGrantorsMayBeWithItsMembers | `StationsOnOtherMachinesDoNotSpeakForTheMembersThatGoOnBeyondACut` |
| ALostLogIsNotReplacedWhileItsMembersEarlierProcessesMayHaveALease | `StationsOnOtherMachinesDoNotSpeakForTheMembersThatGoOnBeyondACut` |
| ALogWhoseMembersAllStartEmptyInNewPlacesIsNotReplacedWhileTheEarlierOnesMayHaveALease | `StationsOnOtherMachinesDoNotSpeakForTheMembersThatGoOnBeyondACut` |
| AGrantorThatHasMovedOrWasForgottenCountsOnlyOnceTheMembersKnow | `ThePromisesHoldInRareCases`/bystanders-… |
| ASecondEmptyMemberInANewPlaceWaitsUntilTheLogIsGivenUp | `StationsOnOtherMachinesDoNotSpeakForTheMembersThatGoOnBeyondACut` |
| AGroupIsReplacedWithoutTheOperatorsWordAfterACoordinatorHasMoved | gone: forcing |
| **coordinator/seals** | |
| WhatAStolenMemberOnceSaidOfItsSealsDoesNotPutOffTheNextLog | `AGroupRecoversOnceAStolenMemberThatReportsSecondsFarAheadIsGone` |
| TheSealsOfTwoMembersAreBelievedHoweverFarTheClocksAreBehind | `TheRecordIsBelievedHoweverFarAllClocksAreBehind` |
| ANotePutsOffTheNextLogOnlyIfAMemberHasSignedItAndByMinutesAtMost | gone: witnesses |
| AMergersNotePutsOffTheNextLogOnlyIfAMemberHasSentItAndByMinutesAtMost | gone: witnesses |
| AStationThatCallsItselfAMergerCannotPutOffTheNextLog | `AStationThatCallsItselfAMergerCannotHoldUpAClose` |
| AHeartbeatCostsOneSignatureAtMostForEachLogWithoutALeader | gone: witnesses |
| **coordinator/successors** | |
| ALogThatWaitsForOneStationGetsASuccessorAndIsKept | `SecondsInDoubtAreSettledWhenAMemberReturns` |
| AStolenMemberCannotMakeTheSecondsOfASuccessorIncomplete | `AStolenMemberCannotSpoilRecordedSeconds` |
| ALogIsStoppedWhenOnlyAMemberThatIsLeavingWaits | gone: Raft; faults during a drain: `EveryGroupGoesOnAfterItsAutonomyWhoeverVanishes` |
| AStationThatHasMovedCannotPromiseForItsEarlierProcess | `StationsOnOtherMachinesDoNotSpeakForTheMembersThatGoOnBeyondACut` |
| AnOperatorsWordGivesASuccessorToALogWhoseMemberHasRebooted | `SavingResumesInTimeAfterARebootBesideADeadMember` |
| AnOperatorsWordDoesNotLetAStolenMemberEndALogLongAgo | `AStolenMemberCannotEndAnEpochLongAgoOrFarAhead` |
| AGroupCanBeReplacedOnceTheMemberWithAnUnlikelyEndIsStopped | `AStolenMemberCannotEndAnEpochLongAgoOrFarAhead` |
| ALogWhoseMembersHaveRebootedGoesOnWhenTheLastReturns | `SecondsInDoubtAreSettledWhenAMemberReturns` |
| TwoMembersThatMayBeCopiesCannotSayThatALogHasStopped | `StationsOnOtherMachinesDoNotSpeakForTheMembersThatGoOnBeyondACut` |
| ASuccessorBesideARebootedMemberBeginsWhenTheLeasesAreOver | `SavingResumesInTimeAfterARebootBesideADeadMember` |
| AnEmptyStationInANewPlaceCannotPromiseForItsEarlierProcess | `StationsOnOtherMachinesDoNotSpeakForTheMembersThatGoOnBeyondACut` |
| AStoreThatHasForgottenASuccessorGivesItTheSameFirstSecond | gone: a store that goes back |
| OneWrongClockDoesNotPutASuccessorInTheFuture | `ALoneStationsWrongClockPutsNoEpochInThePastOrTheFuture` |
| OneSlowClockDoesNotEndALogInThePast | `ALoneStationsWrongClockPutsNoEpochInThePastOrTheFuture` |
| ASuccessorWaitsWhileNothingTellsWhichOfTwoClocksIsRight | `NoEpochIsDatedByOneOfTwoClocksWhoseMachineHasTheWholeCentre` |
| ADeadLeadersLastReportDoesNotShowThatAMemberHasLeft | gone: Raft; faults during a drain: `EveryGroupGoesOnAfterItsAutonomyWhoeverVanishes` |
| ALogIsStoppedWhileItsLeaderWaitsForItsOnlyOtherVoter | `SavingResumesInTimeWhenAnotherMemberDiesAsTheDeadMemberReturns` |
| ALogIsNotStoppedForAShortWaitOfItsLeader | `NoBriefCutFromTheCoordinatorFencesAnEpoch`, `AStallOfTheWholeMachineCausesNoSwitch` |
| AStolenMemberCannotEndALogLongAgoOrFarAhead | `AStolenMemberCannotEndAnEpochLongAgoOrFarAhead` |
| OneMemberGivesBackAnEndThatFollowsTheRecord | gone: a store that goes back |
| **history/disputed** | |
| BinsThatWereRecordedWhileTwoLogsRanAreMissing | `MaskedBinsAreMissingAndComeBackAfterACompaction` |
| BinsWithVoidSecondsAreMissing | `MaskedBinsAreMissingAndComeBackAfterACompaction` |
| **lab/formats/golden** | |
| AStationsLogMakesTheSameFrames | `AStoredLogAndItsSnapshotGiveTheSameTransfers`, `FoldersOfEveryReleaseOpenWhole` |
| Snapshots | `AStoredLogAndItsSnapshotGiveTheSameTransfers`, `FoldersOfEveryReleaseOpenWhole` |
| **lab/formats/messages** | |
| NoMessageLosesAField | `NoStoredRowLosesAField`. Nothing guards the fields of other messages: nodes of two versions of the protocol refuse each other |
| AStationsLoad | `NoStoredRowLosesAField`. Nothing guards the fields of other messages: nodes of two versions of the protocol refuse each other |
| AStationsLoadLosesNoField | `NoStoredRowLosesAField`. Nothing guards the fields of other messages: nodes of two versions of the protocol refuse each other |
| **lab/sim/clocksbehind** | |
| NoAnswerLacksReadingsWhenAGroupIsReplacedWhileClocksAreBehind | `NoAnswerIsWrongWhenAGroupIsTakenOverWhileClocksAreBehind` |
| NoAnswerLacksReadingsWhileOnlyWitnessesShowThatAllClocksAreBehindALog | limit: clocks |
| NoAnswerLacksReadingsWhileOnlyMergersShowThatAllClocksAreBehindALog | limit: clocks |
| NoAnswerLacksReadingsWhileOnlyGrantorsShowThatAllClocksAreBehindALog | limit: clocks |
| NoAnswerLacksReadingsWhileNothingShowsThatAllClocksAreBehindALog | limit: clocks |
| NoAnswerLacksReadingsWhenALogIsLostWhileClocksAreBehind | `NoAnswerIsWrongWhenALogIsLostWhileClocksAreBehind` |
| NoAnswerLacksReadingsWhenASuccessorBeginsWhileClocksAreBehind | `NoAnswerIsWrongWhenMembersRebootBesideADeadOneWhileClocksAreBehind`; its two cases with an emptied disk are a limit: clocks |
| TheSecondsOfALogThatClocksEndedTooEarlyAreIncompleteOnceItIsHeard | limit: clocks |
| **lab/sim/falsejumps** | |
| AStolenLeaderCannotHaveAPeerSealThePastAgain | `AStolenMemberCannotSpoilRecordedSeconds`/a peer was cut off from the thief |
| AStolenLeaderCannotHaveAPeerSealThePastAgainByEntriesAlone | `AStolenMemberCannotSpoilRecordedSeconds`/a peer is emptied |
| AStolenLeaderCannotMarkAnOldOutageAsALoss | `AStolenMemberCannotSpoilRecordedSeconds`/after an outage |
| MergersThatWereForgottenBeyondACutStillShowOldCopies | limit: old disks |
| **lab/sim/falserows** | |
| AStolenMemberCannotLendAJumpOverTheCitysHistory | `AStolenMemberCannotSpoilRecordedSeconds`/a peer is emptied |
| SilentMergersShowOldCopiesToMembersThatHaveTheJumpFromASnapshot | `MergersThatWereSilentStillShowOldCopies`/after two are emptied in turn |
| **lab/sim/farahead** | |
| AGroupRecoversFromAStolenLeaderThatSealsFarAhead | `AGroupRecoversOnceAStolenWriterThatRunsFarAheadIsGone` |
| ALogOutlivesTwoDisksInTurnWhileTheClocksAreHoursBehindIt | `ASavedReadingOutlivesTwoDisksInTurnWhileAllClocksAreHoursOff` (1) |
| ALogOutlivesTwoDisksInTurnWhileTheClocksAreHoursBehindItAndNoCoordinatorRuns | `ASavedReadingOutlivesTwoDisksInTurnWhileAllClocksAreHoursOff` (1) |
| ALogOutlivesTwoDisksInTurnAfterSealsHoursAheadThatNoCoordinatorRecorded | `ASavedReadingOutlivesTwoDisksInTurnWhileAllClocksAreHoursOff` (1) |
| ALogGoesOnAfterItsLeaderHasTakenAReadingThatIsFarAhead | `AGroupGoesOnAfterItsWriterWasOfferedAReadingThatIsFarAhead` |
| AStolenMemberCannotPutOffItsGroupsNextLogForGood | `AGroupRecoversOnceAStolenMemberThatReportsSecondsFarAheadIsGone` |
| AGroupRecoversFromAReportThatIsFarAheadOnceTheThiefIsGone | `AGroupRecoversOnceAStolenMemberThatReportsSecondsFarAheadIsGone` |
| AStolenMemberCannotPutOffItsGroupsLogsByOneHourAfterAnother | `AGroupRecoversOnceAStolenMemberThatReportsSecondsFarAheadIsGone` |
| AStolenLeaderCannotHaveASealRecordedThatIsFarAhead | `AGroupRecoversOnceAStolenMemberThatReportsSecondsFarAheadIsGone` |
| AGroupRecoversFromAStolenLeaderThatSendsReadingsFarAhead | `AGroupRecoversOnceAStolenWriterThatRunsFarAheadIsGone` |
| AGroupRecoversFromAStolenLeaderThatSendsTwoVersionsOfAnEntry | `AGroupRecoversOnceAStolenWriterThatSendsNonsenseIsGone`/entries that later ones do not fit |
| **lab/sim/fencing** | |
| NoAnswerLacksReadingsWhenCopiesOfTwoCutOffMembersAreStarted | `NoAnswerIsWrongWhenTwoCutOffMembersAreStartedElsewhere` |
| NoAnswerLacksReadingsWhenCopiesOfFoldersThatRecordNoSiteAreStartedUnderTheSameMachineNames | `NoAnswerIsWrongWhileTheOriginalsOfCopiedMembersGoOnBeyondACut`/they have restarted before |
| NoAnswerLacksReadingsWhenLeftBehindFoldersStartWithoutCoordinators | `NoAnswerIsWrongWhenLeftBehindFoldersStartWithoutCoordinators` |
| NoAnswerLacksReadingsWhenFoldersWereAlsoLeftBehindWithoutCoordinators | `NoAnswerIsWrongWhenLeftBehindFoldersStartWithoutCoordinators` |
| NoAnswerLacksReadingsWhenTheMachinesOfTwoCutOffMembersAreCopied | `NoAnswerIsWrongWhileTheOriginalsOfCopiedMembersGoOnBeyondACut`/the cut lasts |
| TheSecondsOfAForkedLogAreIncompleteOnceTheCutHeals | `NoAnswerIsWrongWhileTheOriginalsOfCopiedMembersGoOnBeyondACut`/it heals … |
| TheSecondsOfAForkedLogAreIncompleteIfTheCutHealsLongBeforeTheCoordinatorsReturn | `NoAnswerIsWrongWhileTheOriginalsOfCopiedMembersGoOnBeyondACut`/it heals long before … |
| TheSecondsOfAForkAreIncompleteIfItsOriginalsHaveMissedNoHeartbeat | `NoAnswerIsWrongWhenThePausedOriginalsOfCopiedMembersWake`/having missed no heartbeat |
| TheSecondsOfAForkAreIncompleteIfPausedOriginalsWakeWithoutCoordinators | `NoAnswerIsWrongWhenThePausedOriginalsOfCopiedMembersWake`/without coordinators … |
| TheSecondsOfAForkAreIncompleteIfPausedOriginalsWakeWithoutCoordinatorsOrMembers | `NoAnswerIsWrongWhenThePausedOriginalsOfCopiedMembersWake`/without coordinators … |
| TheSecondsOfAForkAreIncompleteIfNoMemberIsUpToFenceItsPausedOriginals | `NoAnswerIsWrongWhenThePausedOriginalsOfCopiedMembersWake`/and the coordinators return … |
| TheSecondsOfAForkAreIncompleteIfOnlyOneOriginalHasAppliedItsReadings | `NoAnswerIsWrongWhenThePausedOriginalsOfCopiedMembersWake`/apart, after one round … |
| TheSecondsOfAForkOfOneRoundAreIncompleteIfItsOriginalsReboot | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/after one round |
| NoSecondIsVoidWhenTwoCopiedFollowersHaveAcknowledgedNoEntryThatWasLost | `NoAnswerIsWrongWhenThePausedOriginalsOfCopiedMembersWake`/with a round … |
| NoSecondIsVoidWhenALeaderHasMissedTheAcknowledgementsOfTwoCopiedFollowers | `NoAnswerIsWrongWhenThePausedOriginalsOfCopiedMembersWake`/with a round … |
| TheSecondsAreIncompleteWhoseReadingsOnlyTwoCopiedFollowersHaveSaved | `NoAnswerIsWrongWhenThePausedOriginalsOfCopiedMembersWake`/with a round … |
| TheSecondsOfAForkAreIncompleteIfTheClocksOfItsOriginalsAreBehind | `NoAnswerIsWrongWhileTheOriginalsOfCopiedMembersGoOnBeyondACut`/their clocks are behind |
| TheSecondsOfALogThatForkedWithoutCoordinatorsAreIncompleteOnceTheCutHeals | `NoAnswerIsWrongWhileTheOriginalsOfCopiedMembersGoOnBeyondACut`/all stations have restarted … |
| TheSecondsOfAForkedLogAreIncompleteIfItsOriginalsReportToDifferentLeaders | `NoAnswerIsWrongWhileTheOriginalsOfCopiedMembersGoOnBeyondACut`/they report to different leaders |
| TheSecondsOfAForkedLogAreIncompleteIfTheLeaderFailsAsItStopsAnOriginal | `NoAnswerIsWrongWhileTheOriginalsOfCopiedMembersGoOnBeyondACut`/the leader fails … |
| TheSecondsOfAForkedLogAreIncompleteIfTheCopiesAreSwitchedOffBeforeTheCutHeals | `NoAnswerIsWrongWhileTheOriginalsOfCopiedMembersGoOnBeyondACut`/the copies are switched off … |
| TheSecondsOfAForkedLogAreIncompleteIfItsOriginalsRestartWhileTheThirdMemberIsDown | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/without the third … |
| TheSecondsOfABriefForkAreIncompleteIfItsOriginalsRestartWhileTheThirdMemberIsDown | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/without the third … |
| TheSecondsOfABriefForkAreVoidIfItsOriginalsRestartBesideAnOldCopyOfTheThirdMember | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/beside a copy of the third |
| NoSecondIsVoidWhenOriginalsThatStoodStillRestartWhileTheThirdMemberIsDown | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/without the third … |
| NoSecondIsVoidWhenOriginalsThatStoodStillAreBootedInTheirCopiesPlaces | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/after they were stopped |
| TheSecondsOfAForkedLogAreIncompleteIfItsOriginalsRebootWithoutReporting | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/together, one after the other |
| NoOriginalMixesTheSidesOfAForkThatHaveUsedOneTerm | `NoAnswerIsWrongWhenOriginalsBootThatWentOnOnlyBriefly` |
| TheSecondsOfAForkAreVoidIfItsOriginalsBootWithFoldersThatHaveNoRecord | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/together, one after the other |
| TheSecondsOfAForkedLogAreIncompleteIfOnlyOneOriginalReturns | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/but only one |
| TheSecondsOfAForkAreIncompleteIfOneOriginalBootsWithTheThirdMemberAndTheOtherLater | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/one with … |
| TheSecondsOfAForkAreIncompleteIfOnlyOneOriginalBootsWithTheThirdMemberAsTheirLogEnds | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/one with … |
| TheSecondsOfAForkWithoutCoordinatorsAreIncompleteIfOneOriginalBootsWithTheOtherMembers | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/one with … |
| TheSecondsOfAForkAreVoidIfItsOriginalsBootAfterTheLogWasDropped | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/when nothing is left of the log; then, twice … |
| TheSecondsOfAForkAreVoidIfItsOriginalsBootWhenNothingIsLeftOfTheLog | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/when nothing is left of the log; then, twice … |
| AForkOfADroppedLogVoidsNoSecondOfAnEarlierLog | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/when nothing is left of the log; then, twice … |
| NoSecondIsVoidWhenAStolenMemberClaimsAForkOfADroppedLogAndItsPeerBootsFromAnOldCopy | `AStolenMemberCannotSpoilRecordedSeconds`/a peer is put back to before a close |
| TheSecondsOfAForkAreVoidIfItsOriginalsRebootTwiceWhileTheThirdMemberIsDown | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/twice without the third |
| NoSecondIsVoidWhenTheCopiesOfOriginalsThatStoodStillRestartWhileTheThirdMemberIsDown | `NoAnswerIsWrongWhenTheStalledOriginalsOfCopiedMembersReturn`/unseen, while all members are down |
| TheSecondsOfABriefForkAreVoidIfItsLogCanNoLongerBeCompared | `NoAnswerIsWrongWhenTheStalledOriginalsOfCopiedMembersReturn`/having saved, after a close |
| TheSecondsOfABriefForkAreIncompleteOnceTheCutHeals | `NoAnswerIsWrongWhenTheStalledOriginalsOfCopiedMembersReturn`/having saved some seconds |
| TheSecondsOfAForkedLogAreIncompleteIfItsMembersHaveRestartedSince | `NoAnswerIsWrongWhileTheOriginalsOfCopiedMembersGoOnBeyondACut`/all others restart … |
| NoSecondIsVoidWhenTheOriginalsStoodStillLongAgoAfterAnElectionWithoutCoordinators | `NoAnswerIsWrongWhenTheStalledOriginalsOfCopiedMembersReturn`/long after switches … |
| NoSecondIsVoidWhenTheOriginalsStoodStillDuringAnOutageOfTheCoordinatorsAndTheirLogHasEnded | `NoAnswerIsWrongWhenTheStalledOriginalsOfCopiedMembersReturn`/unseen, after … |
| NoSecondIsVoidWhenTheOriginalsStoodStillDuringAnOutageOfTheCoordinatorsAndTwoLogsHaveEnded | `NoAnswerIsWrongWhenTheStalledOriginalsOfCopiedMembersReturn`/unseen, after … |
| NoSecondIsVoidWhenAStolenThirdMemberClaimsAFork | `AStolenMemberCannotSpoilRecordedSeconds`/both were copied |
| NoSecondIsVoidWhenAStolenMemberPosesAsTheOtherSideOfAFork | `AStolenMemberCannotSpoilRecordedSeconds`/both restart |
| AStolenMemberThatPosesAsTheOtherSideOfAForkVoidsNoSecondLongBeforeItsPeerStopped | `AStolenMemberCannotSpoilRecordedSeconds`/a peer restarts, was down, is emptied |
| AStolenMemberThatPosesAsTheOtherSideOfAForkVoidsNoOldSecondOfALogThatHasEnded | `AStolenMemberCannotSpoilRecordedSeconds`/… after a close |
| AStolenMemberThatPosesAsTheOtherSideOfAForkVoidsNoOldSecondAtAnUpgrade | `AStolenMemberCannotSpoilRecordedSeconds`/a peer restarts, was down, is emptied |
| AStolenMemberThatPosesAsTheOtherSideOfAForkVoidsNoLastSecondOfAMemberThatWasDown | `AStolenMemberCannotSpoilRecordedSeconds`/a peer restarts while the other is down |
| NoSecondIsVoidWhenTheOriginalsOfTwoCopiedMachinesHaveStoodStill | `NoAnswerIsWrongWhenTheStalledOriginalsOfCopiedMembersReturn`/having saved nothing |
| NoSecondIsVoidWhenTheOriginalsHaveStoodStillDuringAnOutageOfTheCoordinators | `NoAnswerIsWrongWhenTheStalledOriginalsOfCopiedMembersReturn`/unseen |
| ASupersededProcessThatWaitsForTheCoordinatorsLeadsNoGroup | `ASupersededWriterThatWakesWithoutCoordinatorsDoesNotHoldUpItsGroup` |
| **lab/sim/olddisks** | |
| GrantorsShowThatAGroupsDisksAreOldCopies | limit: old disks |
| MembersThatAMergerHasShownToBeOldCopiesRememberThat | limit: old disks |
| ALossThatAMergerHasShownLateOutlastsAPowerCut | limit: old disks |
| APausedMergerShowsOldCopiesThatLackNoSeal | limit: old disks |
| ALeaderThatWasCutOffAndOutlastsTwoOldCopiesContradictsNothing | `AWriterThatWasCutOffAndOutlastsTwoOldCopiesContradictsNothing` |
| MergersThatAreSilentForOverAnHourStillShowOldCopies | limit: old disks |
| MergersThatAreSilentUntilTheLogIsReplacedStillShowOldCopies | `MergersThatWereSilentStillShowOldCopies`/after a close |
| MergersThatAreSilentUntilTheLogIsLostStillShowOldCopies | `MergersThatWereSilentStillShowOldCopies`/after all disks are emptied |
| SilentMergersShowOldCopiesAfterManyElectionsWithoutCoordinators | `MergersThatWereSilentStillShowOldCopies`/after many switches |
| ARowKeepsJumpsForSilentMergersAndNoLonger | `MergersThatWereSilentStillShowOldCopies`/after many outages |
| SilentMergersShowOldCopiesOfWhichOnlyOneMemberIsLeft | `MergersThatWereSilentStillShowOldCopies`/after two are emptied |
| SilentMergersShowRecentCopiesThatRestartTwice | `NoAnswerIsWrongFromOldCopiesThatAreEmptiedBeforeTheyAreFoundOut` |
| SilentMergersShowOldCopiesWhoseMembersAreReplacedBeforeTheyReport | `MergersThatWereSilentStillShowOldCopies`/after all members are lost |
| AllSecondsAreVoidSinceCopiesThatAreOlderThanTheRecordOfALostLog | `NoAnswerIsWrongFromOldCopiesThatAreEmptiedBeforeTheyAreFoundOut` |
| NothingIsVoidIfALostLogWasSeenToItsEnd | `WhatWasAnsweredStaysSoAfterAGroupsDisksAreEmptied` |
| NothingIsVoidIfALostLogWasSeenOnlyByItsWitnesses | `WhatWasAnsweredStaysSoAfterAGroupsDisksAreEmptied` |
| SilentMergersShowOldCopiesOfALostLogThatTheyLastSawJustAfterItsRecord | `NoAnswerIsWrongFromOldCopiesThatAreEmptiedBeforeTheyAreFoundOut` |
| SilentMergersShowOldCopiesWhoseLogIsLostBeforeTheCoordinatorsReturn | `MergersThatWereSilentStillShowOldCopies`/after all are emptied before … |
| MergersThatAreSilentThroughManyElectionsAndAnHourStillShowOldCopies | limit: old disks |
| MergersThatAreSilentThroughManyOutagesAndAnHourStillShowOldCopies | limit: old disks |
| GrantorsThatAreCutOffWhileOldCopiesStartShowWhatTheyAreLater | limit: old disks |
| OldCopiesCallNoSavedReadingLateWhileAGrantorIsPausedForLong | limit: old disks |
| AStolenGrantorCannotMakeARestartEndInANewLog | `AStolenStationCannotHarmAGroupInWhichItHasNoSeat` |
| AStolenStationCannotMakeAStartWithoutCoordinatorsEndInANewLog | `AStolenStationCannotHarmAGroupInWhichItHasNoSeat` |
| ASnapshotThatIsNotMarkedAsRestoredGivesNoWrongAnswer | limit: old disks |
| CoordinatorsThatStartLateNoticeCopiesThatLackNoSealOfTheirRecord | `NoAnswerIsWrongFromMarkedCopiesThatLackNoRecordedSeal` (2) |
| LostSecondsThatWereNotYetSealedAreVoidToo | `LostSecondsThatWereNotYetSealedAreIncompleteToo` (2) |
| SecondsAreVoidEvenIfTheStationsRestartAgainBeforeTheCoordinators | `LostSecondsAreIncompleteEvenIfTheStationsRestartAgainBeforeTheCoordinators` (3) |
| SecondsAreVoidEvenIfTheCopiesWereTakenAfterManyOutages | `LostSecondsAreIncompleteEvenIfTheCopiesWereTakenAfterManyOutages` (3) |
| SecondsAreVoidEvenIfTheCopiesWereTakenAfterHundredsOfOutages | `LostSecondsAreIncompleteEvenIfTheCopiesWereTakenAfterHundredsOfOutages` (3) |
| MergersThatAreSilentThroughHundredsOfOutagesVoidNothing | `MergersThatAreSilentThroughHundredsOfOutagesCostNoSecond` |
| SlotsGetAnOwnerAgainAfterAllMembersForgetThatTheyAdoptedThem | `SlotsHaveAnOwnerAgainAfterAllOfABorrowersMembersForgetTheirLoan` |
| AStolenStationCannotSayThatAnotherGroupHasForgottenATransfer | `AStolenStationCannotHarmAGroupInWhichItHasNoSeat` |
| **lab/sim/overruns** | |
| TheSecondsThatTwoLogsHaveUsedAreIncompleteOnceTheCutHeals | `NoAnswerIsWrongWhenHalfOfTheStationsGoOnBeyondACut` |
| TheSecondsThatTwoLogsHaveUsedAreIncompleteOnceTheOldMembersRestart | `NoAnswerIsWrongWhenHalfOfTheStationsGoOnBeyondACut` |
| TheSecondsThatTwoLogsHaveUsedAreIncompleteIfTheOldMembersLosePowerAtOnce | `NoAnswerIsWrongWhenHalfOfTheStationsGoOnBeyondACut` |
| TheSecondsThatTwoLogsHaveUsedAreIncompleteIfTheOldMembersRestartBeforeTheyReport | `NoAnswerIsWrongWhenHalfOfTheStationsGoOnBeyondACut` |
| NoAnswerLacksReadingsWhileALogGoesOnAfterAFalseWord | `NoAnswerIsWrongWhenHalfOfTheStationsGoOnBeyondACut` |
| NoAnswerLacksReadingsWhenAGrantorIsPutBackBeyondACut | `NoAnswerIsWrongWhenStationsArePutBackFromCopiesBeyondACut` |
| NoAnswerLacksReadingsWhenTwoGrantorsArePutBackBeyondACut | `NoAnswerIsWrongWhenStationsArePutBackFromCopiesBeyondACut` |
| NoAnswerLacksReadingsWhenAllButOneOfTheRefusingGrantorsArePutBack | `NoAnswerIsWrongWhenStationsArePutBackFromCopiesBeyondACut` |
| NoAnswerLacksReadingsWhenALeadersOldCopyHasForgottenMostGrantors | `NoAnswerIsWrongWhenStationsArePutBackFromCopiesBeyondACut` |
| NoAnswerLacksReadingsWhenEveryDiskIsEmptied | `NoAnswerIsWrongWhenANewClusterFollowsOneThatWasLost` |
| NoAnswerLacksReadingsWhenEveryDiskButOneIsEmptied | `NoAnswerIsWrongWhenANewClusterFollowsOneThatWasLost` |
| **lab/sim/replaced** | |
| SavedReadingsAreCountedWhenTheMembersOfAReplacedLogReturnWithTheirDisks | `SavedReadingsAreCountedWhenTwoMembersReturnAfterATakeover` |
| SavedReadingsAreCountedWhenTheMembersOfAReplacedLogWereCutOffTogether | `SavedReadingsAreCountedWhenTwoMembersReturnAfterATakeover` |
| SavedReadingsAreCountedWhenTheMembersOfAReplacedLogWereCutOffOneByOne | `SavedReadingsAreCountedWhenTwoMembersReturnAfterATakeover` |
| NoAnswerLacksReadingsWhenAThiefLeadsAReplacedLog | limit: a thief can falsify its own groups |
| NoAnswerLacksReadingsWhenTheMembersOfAReplacedLogReturnOnOldCopies | `NoAnswerIsWrongWhenTwoMembersReturnOnOldCopiesAfterATakeover` (2) |
| NoSecondIsVoidWhenMachinesAreCopiedJustAfterTheirLeaseHasRunOut | `NoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot`/after they were copied as they stopped saving |
| SavedReadingsAreCountedWhenTwoOfAGroupsDisksAreLost | `NoAnswerIsWrongWhenTheOnlyTwoDisksWithSomeReadingsAreEmptied`; the loss is a limit |
| **lab/sim/stolen_entry** | |
| AStolenMemberCannotStopAStationWithAMalformedEntry | `AGroupRecoversOnceAStolenWriterThatSendsNonsenseIsGone` |
| AGroupRecoversFromAStolenLeaderWhoseEntriesCannotBeApplied | `AGroupRecoversOnceAStolenWriterThatSendsNonsenseIsGone` |
| NoStationStopsWhateverAStolenMemberSendsInItsLogs | `NoNodeStopsWhateverAStolenMemberSendsToOtherStations` |
| **lab/sim/successors** | |
| AFloodedUplinkRarelyDelaysASuccessor | `SavingResumesInTimeWhileAMemberIsDeadAndAnotherIsOfferedEightTimesItsUplink`, which allows no miss |
| ThePromisesHoldWhenAReplacedGroupsNewLogIsStoppedBeforeItBegins | `ThePromisesHoldWhenANewEpochLosesMembersAsItBegins` |
| SavingResumesInTimeWhenASuccessorsFollowerDiesAsTheDeadMemberReturns | `SavingResumesInTimeWhenAnotherMemberDiesAsTheDeadMemberReturns` |
| **lab/sim/withpairs** | |
| WithPairs | all tests run with pairs |
| **merger/closes** | |
| LentSlotsThatTheBorrowerHasNotTakenAreEmptyOnlyAmongPairs | `LentSlotsThatTheBorrowerHasNotTakenAreEmpty` |
| **merger/disputes** | |
| AStandingQueryForgetsTheSecondsThatTwoLogsTurnOutToHaveUsed | `AStandingQueryForgetsTheSecondsThatAreMasked` |
| AnOwnerTakesNoDisputedSecondFromATerritoryThatHasNotHeardOfTheDispute | `AnOwnerTakesNoMaskedSecondFromATerritoryThatHasNotHeardOfTheMask` |
| **merger/restart** | |
| SecondsThatTurnOutToBeVoidAreNoLongerCounted | `SecondsThatAreMaskedAreNoLongerCounted` |
| **model/city/nearest** | |
| TheStationsOfASampleAllHaveThatSample | gone: leases |
| **model/view/jump** | |
| AJumpContradictsOnlyAStateThatItsLogCannotHaveHad | gone: voiding |
| **platform/node/attached** | |
| AWitnessSaysNothingOfALaterLogUntilALeaderThatItHasFoundSendsAView | gone: witnesses |
| **platform/node/commits** | |
| AWitnessCanInventNeitherAnIndexNorASeal | gone: witnesses |
| **platform/node/lease** | |
| ACoordinatorsLeaseNeedsItsRevisionAndEndsByEitherClock | gone: leases |
| HalfOfTheGrantorsGiveALeaseOnOneLog | gone: leases |
| AStationGrantsNoLeaseOnALogThatItKnowsToBeGivenUp | gone: leases |
| AProcessWhoseNameALaterOneHasTakenGetsNoGrant | gone: leases |
| AGrantCountsOnlyFromThePlaceThatTheLeadersViewLists | gone: leases |
| **platform/node/notes** | |
| AWitnessTakesANoteOnlyFromAStationThatHasAVoteInTheLog | gone: witnesses |
| **platform/process/security** | |
| AMergerMayReplyAsAWitness | gone: witnesses |
| **platform/process/socket** | |
| OnlyTheSameSocketHasTheSameID | `ALaterProcessProvesThatAnEarlierHasEndedOnlyInItsPlace` |
| **platform/trust/trust** | |
| ASignatureNamesItsSignerAndOutlastsItsCertificate | gone: nothing is signed |
| **station/archive/formers** | |
| ADrainDoesNotWaitForTheFramesOfALogThatWentOnBeyondACut | gone: voiding |
| **station/archive/repair** | |
| FramesAreCopiedFromASubstituteThatLeftBeforeRowsNamedFormerMembers | limit: such frames expire one retention after an upgrade from 0.3.0 |
| **station/faults** | |
| LosingALeaderAtAnyMomentLosesNoReadingAndDelaysLittle | `KillingAStationAtAnyMomentLosesNoReadingAndDelaysLittle` |
| ALeaderThatIsCutOffSilentlyIsReplacedBeforeItsReadingsAreGivenUp | `ASilentStationIsReplacedBeforeItsReadingsAreGivenUp` |
| AClockThatIsAnHourOffChangesNothing | `AClockThatIsAnHourOffChangesNothingButHealth` |
| SlotsAreTransferredOutOnAndBackWithoutLosingTime | `SlotsAreLentOutOnAndBackWithoutLosingTime`, `LoansFollowThePlanAndCostNoReading` |
| ARouterWithAStalePlanLearnsFromTheOwners | `ARouterThatKnowsNoPlanLearnsFromTheOwners` |
| AReplacedGroupIsCompleteAgainWithItsTransfersInBothDirections | `LoansInBothDirectionsGoOnAfterATakeover` |
| CountsStayExactThroughRandomFaultsAndPlans | `CountsStayExactThroughFaultsJustAfterEachChangeOfThePlan` |
| AnEmptyStationInADeadOnesNameFreesItsGroupsAndLosesNothing | `AnEmptyStationInADeadOnesNameLosesNothing` |
| ALogIsNotAppliedByTheViewOfAnEarlierEpoch | `AStationThatStartsWithAnOldViewKeepsTheLogOfANewerEpoch` |
| **station/health** | |
| ARestartedStationThatLostItsSeatIsNotHealthyUntilItsSubstituteVotes | `AStationThatLostItsSeatWhileDownIsHealthyOnlyOnceItsGroupCanLoseAnother` |
| AVoterStaysHealthyWhileItGivesUpItsSeat | `AMemberStaysHealthyWhileItGivesUpItsSeat` |
| **station/jumps** | |
| TooManyJumpsHideNoLossAndDoNotContradictTheRecord | gone: voiding |
| **station/lease** | |
| AForgottenDestinationSavesNothingInANewLogsSeconds | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| ADestinationGoesOnSavingWithEitherItsHomeOrTheCoordinators | `LoansGoOnWithoutACoordinator`; without the home they run out |
| ADestinationStopsWithoutItsHomeWhateverItsCoordinatorsSay | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| EverySlotIsInOneFrameAfterANewLogHasBegunWithoutACutOffDestination | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| EverySlotIsInOneFrameAfterANewLogHasWaitedBeyondADestinationsLease | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| AForgottenDestinationSavesNothingInANewLogsSecondsBesideALeaderOfTwo | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| AForgottenDestinationSavesNothingInANewLogsSecondsWhileTwoCoordinatorsLead | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| AForgottenDestinationWhoseClocksAreAheadSavesNothingInANewLogsSeconds | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| ANewLogWhoseClocksAreBehindWaitsForTheSecondThatADestinationNames | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| ANewLogWhoseClocksAreFarBehindClaimsNoSecondInWhichADestinationHasSaved | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| ANewLogWhoseClocksAreBehindClaimsNoSecondInWhichASilentDestinationHasSaved | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| ADestinationThatHasMissedAWholeLogClaimsNoneOfItsSeconds | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| AYoungLogWithALongGraceGrantsNoFurtherAheadThanAnyOther | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| **station/ledger/check** | |
| BatchesPassTheCheckOnlyAfterTheEntriesOfTheirDictionary | `AGroupRecoversOnceAStolenWriterThatSendsNonsenseIsGone`/entries that later ones do not fit |
| AnEntryOfMoreBatchesThanALeaderGathersIsRefused | `AMemberTakesNoLogThatBreaksTheRules`, `AGroupRecoversOnceAStolenWriterThatRunsFarAheadIsGone` |
| AMemberTakesAWholeCitysReadingsOfOneSecond | `APairTakesAWholeCitysReadingsOfOneSecond` |
| AStolenLeaderCannotFillAMembersMemoryWithReadings | `AMemberTakesNoLogThatBreaksTheRules`, `AGroupRecoversOnceAStolenWriterThatRunsFarAheadIsGone` |
| AnEntrySaysHowFarItSeals | gone: Raft |
| **station/ledger/close** | |
| PredecessorsAndSuccessorsTogetherMakeEveryFrameOnce | `RandomFaultsNeverGiveAWrongStatusOrFrame`, `ThePromisesHoldWhileLendersAndBorrowersAreInTurmoil` |
| **station/ledger/lease** | |
| TheFramesOfSecondsBeyondALeaseAreTheDestinations | `RandomFaultsNeverGiveAWrongStatusOrFrame`, `ThePromisesHoldWhileLendersAndBorrowersAreInTurmoil` |
| EverySavedReadingIsInExactlyOneFrameWheneverLeasesRunOut | `RandomFaultsNeverGiveAWrongStatusOrFrame`, `ThePromisesHoldWhileLendersAndBorrowersAreInTurmoil` |
| PredecessorsAndSuccessorsMakeEveryFrameOnceWheneverLeasesRunOut | `RandomFaultsNeverGiveAWrongStatusOrFrame`, `ThePromisesHoldWhileLendersAndBorrowersAreInTurmoil` |
| **station/ledger/ledger** | |
| AResendIsSavedOrLateWithinTheHorizonAndExpiredBeyondIt | `AResendIsLookedUpWhoeverHasItsSecondNow` |
| ASealedSecondLeavesMemoryAndIsLookedUpInTheLog | `OldResendsAreLookedUpOnDiskByAnyWriterWhileLiveWorkGoesOn` |
| ASecondWithNothingSavedNeedsNoEntriesThatMayBeCompacted | gone: Raft |
| NothingIsSavedBeforeTheFirstSecond | `AReadingFromBeforeTheClusterIsLate` |
| AGroupThatWasAddedLaterSendsOlderReadingsToTheirOwner | gone: transfers |
| AGroupThatWasAddedLaterDoesNotDelayANewEpochsBeginning | gone: transfers |
| ATransferBeginsAfterAllThatTheHomeHasAccepted | `LoansFollowThePlanAndCostNoReading`, `ALoanJustBeforeTheSealMakesNoReadingLate` |
| AnIdleSourceKeepsTheSecondThatTheDestinationIsAboutToSeal | `LoansFollowThePlanAndCostNoReading`, `ALoanJustBeforeTheSealMakesNoReadingLate` |
| AReadingThatCameBeforeASlowAdoptionIsLateAfterIt | `AReadingInSlotsThatTheBorrowerNeverTookIsLate` |
| ANewEpochLeavesToADestinationTheSecondsThatItHasAlreadyUsed | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| ANewEpochAllowsForSlotsThatWereTransferredBackToTheLostOne | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| ARestoredLedgerSaysNothingOfSecondsThatWereOpenInItsSnapshot | gone: Raft |
| ASealThatLeapsOverTheRetentionMakesFramesOfWhatWasSaved | `AnOutageLongerThanTheHorizonOrTheRetentionEndsLikeAnyOther`, `GroupsMakeNoFramesForTheHoursThatAllClocksSkip` |
| ASealAfterALongOutageMakesNoFramesBeyondRetention | `AnOutageLongerThanTheHorizonOrTheRetentionEndsLikeAnyOther`, `GroupsMakeNoFramesForTheHoursThatAllClocksSkip` |
| Apply | `NoNodeStopsWhateverAStolenMemberSendsToOtherStations` |
| Restore | gone: Raft |
| OneSearchServesManySecondsAndIgnoresCopiesThatCameAfterTheirSeal | `ABusyGroupWithRoomLooksUpResendsFromItsWholeHorizonAtTheFirstTry` |
| **station/ledger/model** | |
| EverySavedReadingIsInExactlyOneFrameWhateverTheSlotTransfers | `RandomFaultsNeverGiveAWrongStatusOrFrame`, `ThePromisesHoldWhileLendersAndBorrowersAreInTurmoil` |
| ReplacedGroupsNeverOwnASlotTwiceAndBecomeCompleteAgain | `RandomFaultsNeverGiveAWrongStatusOrFrame`, `ThePromisesHoldWhileLendersAndBorrowersAreInTurmoil` |
| **station/ledger/unobserved** | |
| UnobservedSecondsThatAreStillOpenOutliveASnapshot | `AShedReadingIsUnobservedAfterAChangeOfWriter` |
| **station/lookups** | |
| OldResendsAreLookedUpOnDiskByAnyLeaderWhileLiveWorkGoesOn | `OldResendsAreLookedUpOnDiskByAnyWriterWhileLiveWorkGoesOn` |
| AResendIsAnsweredByWhicheverMemberOfAStoppedLogKnowsItsSecond | `AResendIsAnsweredByWhicheverMemberOfAFencedEpochKnowsItsSecond` |
| AStationWithAnIdleUplinkAnswersLookupsWhileASuccessorsOtherVoterHasASlowLink | `AStationWithAnIdleUplinkAnswersLookupsWhileItsOnlyPartnerHasASlowLink` |
| AStationWithAThirdOfItsUplinkFreeAnswersLookupsWhileASuccessorsOtherVoterHasASlowLink | `AStationWithAThirdOfItsUplinkFreeAnswersLookupsWhileItsOnlyPartnerHasASlowLink` |
| **station/predecessor** | |
| AReadingOfASecondInDoubtIsLateOnceThatIsSettledAsUnobserved | `AReadingFromAnOutageIsLateOnceThatIsSettledAsUnobserved` |
| APredecessorWaitsForADeadGrantorAsLongAsAnyLog | `AReadingFromAnOutageIsLateOnceThatIsSettledAsUnobserved` |
| APredecessorThatSettledBeforeAnOutageDoesNotWaitForADeadGrantorAgain | `AReadingFromAnOutageIsLateOnceThatIsSettledAsUnobserved` |
| AReadingOfASecondInWhichASuccessorWaitedIsLate | `AReadingFromAnOutageIsLateOnceThatIsSettledAsUnobserved` |
| AReadingOfADisputedSecondInWhichASuccessorWaitedIsNotLate | gone: voiding |
| ReadingsThatWereSavedWhileASuccessorWaitedAreNotLate | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| AReadingThatADestinationSavedWhileASuccessorWaitedIsFoundThere | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| AReadingFromBeforeASuccessorHasBegunIsNotExpiredThoughItsPredecessorIsDropped | `AReadingFromAnOutageIsLateOnceThatIsSettledAsUnobserved` |
| ALogThatFollowsALostOneAndIsStoppedBeforeItBeginsStillMakesItsFrames | `AReadingFromAnOutageIsLateOnceThatIsSettledAsUnobserved`/after an epoch that never began, `ThePromisesHoldWhenANewEpochLosesMembersAsItBegins` |
| ALogThatIsStoppedBeforeItBeginsStillMakesItsFramesIfOnlyItsSuccessorHasDestinations | `AReadingFromAnOutageIsLateOnceThatIsSettledAsUnobserved`/after an epoch that never began, `ThePromisesHoldWhenANewEpochLosesMembersAsItBegins` |
| ALogThatIsStoppedBeforeItBeginsClaimsNoSlotThatADestinationWasUsing | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| TheLeaderOfAPredecessorTellsNoRouterThatItLeads | `AChangeOfWriterChangesNoShareThatWasShed` |
| ANewLogClaimsNoSlotsThatACutOffDestinationHasByAForgottenTransfer | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| AStationWithAnIdleUplinkServesOtherGroupsWhileASuccessorsOtherVoterIsOff | `AStationWithAnIdleUplinkServesOtherGroupsWhileItsOnlyPartnerIsOff` |
| AStationWithAnIdleUplinkServesOtherGroupsWhileASuccessorsOtherVoterHasASlowLink | `AStationWithAnIdleUplinkServesOtherGroupsWhileItsOnlyPartnerHasASlowLink` |
| ASuccessorsLeaderOutlastsAShortSilenceOfItsOtherVoterAndReportsIt | gone: Raft |
| ALeaderTakesNoMoreOfABurstThanItsUplinkSoonCarries | `AWriterTakesNoMoreOfABurstThanItsUplinkSoonCarries` |
| LookupsGetNoReplyWhileASuccessorsOtherVoterWaitsForAFullUplink | gone with its rule; the outcome: `SavingResumesInTimeWhileAMemberIsDeadAndAnotherIsOfferedEightTimesItsUplink` |
| AnUnansweredOfferIsRepeatedOnlyOnceASecondOnAFullUplink | gone with its rule; the outcome: `SavingResumesInTimeWhileAMemberIsDeadAndAnotherIsOfferedEightTimesItsUplink` |
| **station/proposer/proposer** | |
| FollowersTakeTheLargestEntriesThatALeaderMakes | `APairTakesAWholeCitysReadingsOfOneSecond` |
| **station/refused** | |
| RefusalsFollowSlotsThatAreTransferred | `RefusalsFollowSlotsThatAreLent` |
| AChangeOfLeaderLosesAtMostASecondOfRefusalsAndCountsNoneTwice | `AChangeOfWriterLosesAtMostASecondOfRefusalsAndCountsNoneTwice` |
| **station/replica/check** | |
| NoRunOfMessagesStopsAMemberOrItsNextStart | `NoNodeStopsWhateverAStolenMemberSendsToOtherStations` |
| AMemberRefusesAnEntryThatCannotFollowItsOwnAndSaysSo | gone: Raft |
| ALogInTheLastTermHoldsUpNoOther | gone: Raft |
| EntriesThatASnapshotHasReplacedCannotBeRead | gone: Raft |
| **station/replica/clock** | |
| FormerPeersDoNotHoldBackTheClockOfAStationThatWasSuspended | `AStationThatWasSuspendedSoonKnowsTheTimeAgain` |
| AWrongClockIsStillOutvotedWhileOnePeerIsAway | `AWrongClockIsStillOutvotedWhileOneMemberIsAway` |
| **station/replica/evicted** | |
| AMemberThatWasAwayIsServedFromTheDisk | gone: Raft |
| ALeaderWhoseDiskHasLostEvictedEntriesStopsAndRecoversThem | `AResendIsLookedUpAlthoughTheWritersLogWasDamagedWhileItRan` |
| EntriesThatAreReplacedByTheirEqualsDuringAWriteAreWrittenAgain | gone: Raft |
| **station/replica/faults** | |
| NoCommittedEntryIsLostUnderRandomFaults | `InvariantsHoldUnderFaults` |
| **station/replica/fencing** | |
| ASupersededProcessFormsNoMajorityAndStops | `ThePromisesHoldThroughAnyFaults` (the fault zombieStation) |
| ASupersededProcessWaitsForTheCoordinatorsOnlyIfALogWithoutAnEndMayHaveForked | gone: Raft |
| AFenceOutlastsRestartsAndOneEmptyDisk | `ThePromisesHoldThroughAnyFaults` (the fault zombieStation) |
| AReplacementTakesNoPartUntilBothPeersHaveSavedItsRun | gone: Raft |
| ASecondProcessTakesOverFromOneThatIsAtWork | `ThePromisesHoldThroughAnyFaults` (the fault zombieStation) |
| AReplacementTakesOverThoughTheCoordinatorsGaveItALowerIncarnation | gone: Raft |
| AProcessThatStillWaitsToRecoverStopsForItsReplacement | `AMemberThatHasRestartedBesideADeadOneStopsForItsReplacement` |
| AReplacementDoesNotCountTheAnswerOfAPeerThatHasRestartedSince | gone: Raft |
| NoCommittedEntryIsLostWhenSupersededProcessesWakeAmidRandomFaults | `ThePromisesHoldThroughAnyFaults` (the fault zombieStation) |
| **station/replica/forks** | |
| TwoLogsContradictEachOtherIfTheyHaveBegunOneTermWithOtherSeals | gone: voiding |
| TwoLogsContradictEachOtherIfOneHasAppliedNoSealOfATermThatBothHaveUsed | gone: voiding |
| TwoLogsContradictEachOtherIfTheyHaveOtherEntriesOfOneTerm | gone: voiding |
| **station/replica/recovery** | |
| ARestartedMemberVotesWithinASecondWhateverItsDisk | `ARestartedMemberIsSoonHealthyWhateverItsDisk`, `ARestartedMemberIsHealthyWithinASecond` |
| ARolledBackMemberDoesNotElectOneThatLacksACommittedEntry | `OneOldDiskLosesNothingWhileItsPartnerIsAway` |
| ARolledBackMemberDoesNotHelpADeposedLeader | `OneOldDiskLosesNothingWhileItsPartnerIsAway` |
| PowerLossEverywhereAndOneEmptyDiskLoseNothing | `ACityThatRestartsBeforeItsCoordinatorsWaitsAndThenRecovers`/an empty disk |
| AStationWhoseDiskFailsStops | `NothingIsSavedWhileOneOfAGroupsLastTwoDisksFails` |
| ARolledBackMemberLearnsTheTermBeforeItAcknowledges | `ThePromisesHoldInRareCases`/only-the-dead-member-has-it-all, `ThePromisesHoldWhileLendersAndBorrowersAreInTurmoil` |
| ALogStatusFromBeforeTheRestartDoesNotCount | gone: Raft |
| InitialMembersThatHaveLeftDoNotBootstrapTheGroupAgain | gone: Raft |
| VotersCopyALongerLogThatOnlyALearnerHas | `NothingIsLostWhenAllMembersLosePowerAndOneItsDiskDuringAHandOver` |
| AMemberThatIsCatchingUpGivesUpWhenASecondDiskIsEmptied | `TwoEmptiedMembersDoNotTrustAThirdThatWasBehind` |
| **station/replica/scenarios** | |
| GroupsOfOneAndTwoWork | gone: Raft |
| ARoundCostsEachStationFourMessagesAndOneSync | `AQuietGroupSendsSixMessagesASecondAndSyncsOnceARound` |
| FollowersOfAQuietGroupStillApplyEverything | `ACalmClusterKeepsItsFirstEpochsAndWritesNoRow` |
| TheNextMemberTakesOverFromALostLeader | `TheBackupTakesOverFromAWriterThatFallsSilent`, `TheBackupTakesOverFromAWriterThatHearsNothing` |
| StationsStayHealthyWhileLeadershipIsTransferred | `AMemberStaysHealthyWhileItGivesUpItsSeat` |
| AStationIsHealthyBetweenHearingOfACommitAndApplyingIt | `AMemberStaysHealthyWhileItGivesUpItsSeat` |
| ALeaderWithoutAQuorumResigns | gone: Raft |
| AFollowerThatCannotHearDisturbsNobody | `ABackupThatCannotHearItsWriterCostsNoReading` |
| AStallOfTheWholeMachineCausesNoElection | `AStallOfTheWholeMachineCausesNoSwitch` |
| OneSlowDiskDelaysNoCommit | `ADiskThatStallsCostsNoReadingsAndLittleTime` |
| ALeaderIsElectedWhenEveryDiskIsSlow | `ADeadWriterIsReplacedAsAllDisksBecomeVerySlow` |
| ALostMemberIsReplacedAndDeletesItsCopyWhenItReturns | `AGroupOutlivesOneMemberAfterAnother` |
| CatchingUpOverASlowLinkLeavesRoomForOtherMessages | `HistoryAndRepairTakeOnlyWhatLiveTrafficLeavesOfANarrowUplink` |
| CatchingUpOverAVeryNarrowLinkDeposesNoLeader | `HistoryAndRepairTakeOnlyWhatLiveTrafficLeavesOfANarrowUplink` |
| AGroupMovesToAllNewMembersAndBack | `AGroupOutlivesOneMemberAfterAnother` |
| ANewEpochFencesTheOldOne | `ThePromisesHoldInRareCases`/two-members-miss-the-fence |
| ProposalsAreRefusedWhenTooMuchIsUncommitted | `AnOwnerThatIsOfferedTooMuchRefusesTheExcessAndStillSeals` |
| CompactedEntriesLeaveTheDiskOfAnIdleStation | `EntriesLeaveTheDiskAlthoughAnotherEpochIsInDoubt` |
| OneWrongClockMovesNeitherTheSealNorTheClusterTime | `AClockThatIsAnHourOffChangesNothingButHealth` |
| **station/replica/signatures** | |
| AMemberCannotInventARunOfAnotherStation | gone: nothing is signed |
| AMessageIsDroppedUntilItsNewRunsAreSigned | gone: nothing is signed |
| RunsThatWereSavedUnsignedStillFenceAndHoldUpNobody | gone: nothing is signed |
| AnUnsignedRunShowsAFolderAsLeftBehindUntilThatHasTakenPartWithASignedOne | gone: nothing is signed |
| AMemberThatWasAwayAtTheUpgradeCanShowOnceThatAFolderWasLeftBehind | gone: nothing is signed |
| ARunOfAFormerAuthorityDoesNotCutAStationOffFromItsPeers | gone: nothing is signed |
| **station/replica/stop** | |
| AStoppedLogStaysStoppedThroughOldViewsAndOneOldDisk | `ThePromisesHoldInRareCases`/two-members-miss-the-fence, a-writer-wakes-after-the-end |
| ALogOfTwoVotersStaysStoppedThoughOneForgetsAndTheOtherNeverKnew | `ThePromisesHoldInRareCases`/two-members-miss-the-fence, a-writer-wakes-after-the-end |
| APredecessorCommitsOnlyAmongMembersThatKnowItsEnd | `ThePromisesHoldInRareCases`/two-members-miss-the-fence, a-writer-wakes-after-the-end |
| AVoterThatIsLeavingAndHasLostItsDiskStillSaysWhomItWaitsFor | `SavingResumesInTimeWhenAMemberLosesItsDiskDuringItsDrainBesideADeadOne` |
| AMemberWithAnEmptyDiskIsNotRemovedByAPeerThatKnowsOnlyTheFirstMembership | gone: Raft |
| **station/replica/validate** | |
| AMessageThatNoMemberWouldSendStopsNobody | `NoNodeStopsWhateverAStolenMemberSendsToOtherStations` |
| Receive | `NoNodeStopsWhateverAStolenMemberSendsToOtherStations` |
| AStationThatHasNoPartInALogCannotChangeIt | `AStolenStationCannotHarmAGroupInWhichItHasNoSeat` |
| AFirstMemberThatHasLeftCannotLeadALog | `AStolenStationCannotHarmAGroupInWhichItHasNoSeat` |
| AMemberThatMissedAStationsReturnFollowsItWithoutANewView | gone: Raft |
| AStationThatHasLeftCannotVouchForItself | `AStolenStationCannotHarmAGroupInWhichItHasNoSeat` |
| OneMemberCannotStopAnothersProcess | `NoNodeStopsWhateverAStolenMemberSendsToOtherStations` |
| **station/replica/wal/thin** | |
| AGroupThatKeepsItsEntriesKeepsNoneOfAnothers | `EntriesLeaveTheDiskAlthoughAnotherEpochIsInDoubt` |
| PowerLossWhileASegmentIsThinnedLosesNothing | `APowerCutLosesAtMostTheBatchThatWasBeingWritten` |
| **station/replica/wal/wal** | |
| PowerLossAtAnyStepKeepsEveryBatchThatWasAppended | `APowerCutLosesAtMostTheBatchThatWasBeingWritten` |
| ADamagedLogIsReadAsOneThatItOnceWas | `DamageIsReportedOrLeavesAnEarlierLog` |
| FilesAreReused | `FilesDoNotPileUp` |
| AnotherStationsOrVersionsLogIsRefused | `AnotherStationsLogIsRefused`; the version is the folder's |
| Open | `AnyFileIsReadOrRefused` |
| **station/rounds/rounds** | |
| StationsThatKeepEachOthersLogsCommitTogether | gone: Raft |
| **station/silent** | |
| AStationIsSilentInASuccessorLog | `AStationIsSilentInTheEpochAfterAClose` |
| **station/speculative** | |
| FramesDoNotWaitForDisksWhenOneFollowerFallsSilent | `AFrameWaitsForASilentBackupsSwitchButNotForASilentSpare` (5) |
| FramesDoNotWaitForTheSealsCommitWhenSomeReadingsAreSlow | `FramesDoNotWaitForADiskAtTheSealWhenSomeReadingsAreSlow` |
| ASuccessorTransfersNoSlotsOfAFrameThatWasDelivered | `ANewWriterChangesNoFrameThatWasDelivered` |
| ASuccessorAdoptsNoSlotsIntoAFrameThatWasDelivered | `ANewWriterChangesNoFrameThatWasDelivered` |
| ASuccessorSavesNoReadingIntoAFrameThatWasDelivered | `ANewWriterChangesNoFrameThatWasDelivered` |
| ASuccessorLearnsOfAPinFromItsVoter | `ANewWriterChangesNoFrameThatWasDelivered` |
| MembersThatRestartLoseNoPin | `ANewWriterChangesNoFrameThatWasDelivered` |
| AChangeOfLeaderAfterTheSealIntentMakesNoReadingLate | `AChangeOfWriterAfterTheSpeculativeFrameMakesNoReadingLate` |
| AChangeOfLeaderBeforeThePinLosesNoSlowReading | `AChangeOfWriterInTheLastRoundLosesNoSlowReading` |
| ASlotTransferJustBeforeTheSealMakesNoReadingLate | `ALoanJustBeforeTheSealMakesNoReadingLate` |
| **station/stolen** | |
| AStationCannotOfferSlotsThatAreNotItsGroups | `AStolenStationCanLendOnlyTheSlotsOfItsOwnGroups` |
| AStationCannotAcknowledgeSlotsInAnotherGroupsName | gone: transfers |
| OneOfferCannotKeepAGroupFromReleasingSlots | `AStolenStationCanLendOnlyTheSlotsOfItsOwnGroups` |
| AFormerDestinationCannotGiveBackSlotsThatItDoesNotHave | `AStolenStationCanLendOnlyTheSlotsOfItsOwnGroups` |
| AFormerDestinationCannotPutOffItsHomesNextLogForGood | `AHomeGoesOnHoweverLongItsBorrowerIsAway` |
| AFormerDestinationCannotHoldUpItsHomesNextLog | `AHomeGoesOnHoweverLongItsBorrowerIsAway` |
| ANewLogBeginsHoweverLongAnHonestDestinationWasAway | `AHomeGoesOnHoweverLongItsBorrowerIsAway` |
| AStationThatHasLeftAGroupCannotGiveBackItsSlots | `AStolenStationCanLendOnlyTheSlotsOfItsOwnGroups` |
| **station/unobserved** | |
| TheSecondsWithoutAMajorityAreUnobservedOnEveryMember | `TheSecondsWithoutAPairAreUnobservedOnEveryMember` (6) |
| ALeaderThatStallsMarksTheSecondsThatItMissed | `AWriterThatStallsMarksTheSecondsThatItMissed` |
| AChangeOfLeaderThatLosesNothingLeavesAllObserved | `AChangeOfWriterThatLosesNothingLeavesAllObserved` |
| ASlotTransferOfAQuietCellJustBeforeASealLeavesAllObserved | `ALoanOfAQuietCellJustBeforeASealLeavesAllObserved` |
| AReadingThatTheSealOvertakesIsUnknownThenLateAndItsSecondUnobserved | `NoSealOvertakesAReadingThatWaitsForRoom`, which is now saved |
| AShedReadingIsUnobservedAfterAChangeOfLeader | `AShedReadingIsUnobservedAfterAChangeOfWriter` |
| NoWayOfLosingALeaderLosesACountOfShedReadings | `NoWayOfLosingAWriterLosesACountOfShedReadings` (7) |
| ARoadThatNeverHadReadingsIsObservedAfterItsLeaderHasDied | `ARoadThatNeverHadReadingsIsObservedAfterItsWriterHasDied` |

## Deleted between 0.7.0 and that

These had been [judged by their names](checks-reviewed.md). Those of the core were now read.
The other 150 were read by the later review: those of the coordinators' witnesses in `etcd`, of saved views in `node/offline`, of streams across lost commits, of the estimates of `observed`, on real processes, and a few that were renamed.

| old test | successor, or why there is none |
|---|---|
| **coordinator/claims** | |
| OneStationRaisesTheRevisionOnlyOnceAndALittleButTwoAreBelieved | `AStationsRevisionRaisesNoAlarm` |
| ALostRowIsTakenFromOneStationOnlyIfItIsItsOwnAndPlausible | gone: a store that goes back |
| OneWitnessCannotSayWhichCoordinatorsWereInSync | gone: witnesses |
| OneStationsRevisionDoesNotHoldUpTwoCoordinators | gone: witnesses |
| OneWitnessIsBelievedIfItsRecordIsSignedOrNoneIs | gone: witnesses |
| OneWitnessCannotRepeatASignedSetOfAnEarlierCluster | gone: witnesses |
| WithoutTLSOneStationsRevisionCounts | gone: witnesses |
| ARevisionCountsFromTwoStationsOrAnotherRoleOrWhileSetsHaveNoIndex | gone: witnesses |
| OneWitnessCanNeitherVetoARequestNorExhaustTheGenerations | gone: witnesses |
| OneStationProvesItsRevisionToCoordinatorsThatHaveNoLeader | gone: witnesses |
| OneStationGivesBackTheDestinationsOfAnyGroupIfTheyAreSigned | gone: a store that goes back |
| TwoStationsGiveBackALostRowAlthoughOneHasSeenItsLogGetFurther | gone: a store that goes back |
| AStationThatHasLeftAGroupGivesBackItsRowOnlyIfItProvesALoss | gone: a store that goes back |
| **coordinator/durable** | |
| OnlyUsersChangesWaitForTheWitnesses | gone: witnesses |
| ABurstOfChangesLeavesTheWitnessesDisksFreeMostOfTheTime | gone: witnesses |
| ACityThatStartsWithFewOfItsStationsTakesQueries | gone: witnesses; `EveryGroupWithASurvivorRidesOutADistrictsOutage` registers queries |
| AJointPanelNeedsMostOfBothItsParts | gone: witnesses |
| ALateWitnessThatKnowsMoreIsStillHeard | gone: witnesses |
| **coordinator/forks** | |
| AStoreThatHasLostSomeRestartsTakesThemForNoFork | gone: a store that goes back |
| **coordinator/formers** | |
| ADepartureKeepsItsDateUnlessTheStationMayHaveComeBack | gone: a frame is believed by its chain, whoever has it |
| TheWatchersOfARowFromBeforeRowsWereSignedCountAsFormerMembers | gone: a frame is believed by its chain, whoever has it |
| **coordinator/groups/recalled** | |
| APredecessorThatWasGivenTwoSuccessorsIsDropped | gone: a store that goes back |
| ARecalledDestinationMayHaveHadSlotsInAPredecessorsSeconds | gone: a store that goes back |
| **coordinator/join** | |
| AGatewayThatWaitsForItsNameIsSentTheQueries | gone: saved views |
| **coordinator/leases** | |
| ANewLeaderGivesNoLeaseUntilHalfOfTheGrantorsHaveReported | gone: leases |
| ANewLeaderStartsNoLogWithinTheLastOnesLeasesOnTransferredSlots | gone: leases |
| AForcedLeaderReplacesNoLostLogWithinAnothersLeasesOnTransferredSlots | gone: leases |
| AForcedLeaderStartsNoSuccessorWithinAnothersLeasesOnTransferredSlots | gone: leases |
| AForcedLeadersDelaysDoNotAddUp | gone: leases |
| ALeaderThatWasForcedStartsNoLogWithinAnothersLastLeasesOnTransferredSlots | gone: leases |
| ALeaderThatLacksACoordinatorGivesNoLeaseOnTransferredSlots | gone: leases |
| ALeaderThatIsCutOffFromMostStationsGivesNoLeaseOnTransferredSlots | gone: leases |
| **coordinator/queries** | |
| NodesFollowAStoreThatWasRestoredFromABackup | gone: a store that goes back |
| **coordinator/recalled** | |
| OneMemberGivesBackALostLogAndTheOldSecondsThatAreVoid | gone: a store that goes back |
| OneMemberGivesBackAllTheLostJumpsOfALongRow | gone: a store that goes back |
| OneMemberCannotChangeASignedRowThatItGivesBack | gone: a store that goes back |
| OneMemberCannotGiveBackARowThatWasSignedForSomethingElse | gone: a store that goes back |
| AnOlderSignedRowUndoesNothing | gone: a store that goes back |
| OneMemberCannotGiveBackASealThatIsFarAhead | gone: a store that goes back |
| OneMemberGivesBackAnUnsignedRowOnlyWhileTheStoresIsUnsigned | gone: a store that goes back |
| AMemberThatHasBeenAwayGivesBackARowFromBeforeAnUpgradeOrANewAuthority | gone: a store that goes back |
| AStolenMemberCannotHaveItsRowUnsignedByStayingSilent | gone: a store that goes back |
| TwoStationsGiveBackAnUnsignedRowAtAnyTime | gone: a store that goes back |
| UnsignedRowsCannotMakeARowTooLargeToWrite | gone: a store that goes back |
| AStolenMemberCannotRecallAFalseRowWhileAPeerHasBeenAwaySinceAnUpgrade | gone: a store that goes back |
| AStolenMemberCannotRecallAFalseRowJustAfterAnUpgrade | gone: a store that goes back |
| OneMemberGivesBackAnUnsignedRowLongAfterAnUpgrade | gone: a store that goes back |
| **coordinator/salvage** | |
| QueriesThatAnOrderHasLostAreTakenBackFromAGateway | gone: a store that goes back |
| LostDeletionsRevocationsAndRulesAreTakenBackFromAGateway | gone: a store that goes back |
| AGatewayThatLagsBringsBackNoDeletedQuery | gone: a store that goes back |
| ALostDeletionDoesNotUndoALaterRepeatOfTheSameRequest | gone: a store that goes back |
| WhatIsDeletedWhileItIsLostIsNotTakenBack | gone: a store that goes back |
| OnlyAViewThatShowsAStationsReturnTakesAwayItsTombstone | gone: a store that goes back |
| AGatewayThatHasMissedManyTermsUndoesNothing | gone: a store that goes back |
| **coordinator/terms** | |
| LostCommitsAreUndoneInANodeThatReturnsWhenTheStoreHasOvertakenIt | gone: a store that goes back |
| AStoreThatHasLostAnEpochTakesItBackFromTheNodes | gone: a store that goes back |
| AGroupThatMayFollowACoordinatorsEarlierProcessIsReplacedOnlyOnTheOperatorsWord | gone: forcing |
| AQueryThatIsAskedForAsATermBeginsGetsAHigherKeyThanAnyLostOne | gone: a store that goes back |
| **coordinator/tokens** | |
| StationsGetASignedListOfTheTokensWithEachChange | gone: saved views |
| ACoordinatorKnowsTheTokensBeforeItHasOpenedItsStore | gone: saved views |
| ACoordinatorsListOfTokensNamesItsCluster | gone: saved views |
| **lab/sim/falserows** | |
| AStolenMemberCannotRecallThatTheCitysHistoryIsVoid | gone: a store that goes back; `AStolenMemberCannotSpoilRecordedSeconds` |
| AStolenMemberCannotFillARowWithJumpsWhileAWitnessIsSilent | gone: a store that goes back; `AStolenMemberCannotSpoilRecordedSeconds` |
| AStolenMemberCannotRecallAJumpOverTheCitysHistory | gone: a store that goes back; `AStolenMemberCannotSpoilRecordedSeconds` |
| AStolenMemberCannotPushOutTheJumpThatShowsOldCopies | gone: a store that goes back; `AStolenMemberCannotSpoilRecordedSeconds` |
| AStolenMemberCannotKeepOutTheJumpThatShowsOldCopies | gone: a store that goes back; `AStolenMemberCannotSpoilRecordedSeconds` |
| **lab/sim/fencing** | |
| ASupersededProcessThatStillHoldsItsNameStopsOnceTheCoordinatorsReply | `AStationWhoseCopyBootedAndDiedWithoutCoordinatorsGoesOn` |
| **lab/sim/forgotten** | |
| ADestinationThatAllOtherNodesHaveForgottenSavesNothingInANewLogsSeconds | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| AForgottenDestinationGainsNothingByClocksThatAreAhead | `ASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` |
| **lab/sim/histories** | |
| ThePromisesHoldWhenTheCoordinatorsLoseCommits | `NoAnswerIsWrongWhileAStoreStaysBehindEpochsThatItHadOpened` |
| QueriesOutlastAnOrderToResumeThatLosesThem | gone: a store that goes back; `ThePromisesHoldWhenAStoreThatHasGoneBackIsPutRight` |
| AnotherQueryUnderALostOnesIDHasEachOfItsWindows | gone: a store that goes back; `ThePromisesHoldWhenAStoreThatHasGoneBackIsPutRight` |
| AnotherQueryLosesNoWindowToSubscribersThatMoveAmongGatewaysOfWhichOneHasTheLostOne | gone: a store that goes back; `ThePromisesHoldWhenAStoreThatHasGoneBackIsPutRight` |
| **lab/sim/offline** | |
| ASuccessorOfTwoVotersGoesOnWithoutCoordinatorsOnceItsThirdMemberIsBack | `ACityThatRestartsBeforeItsCoordinatorsWaitsAndThenRecovers`, as nodes now wait |
| AStationWhosePartialViewIsOutOfDateBorrowsTheNewerRows | `ACityThatRestartsBeforeItsCoordinatorsWaitsAndThenRecovers`, as nodes now wait |
| AnEmptyStationStartsWithoutCoordinatorsWhereViewsArePartial | `ACityThatRestartsBeforeItsCoordinatorsWaitsAndThenRecovers`, as nodes now wait |
| AStationWhoseViewIsMissingOrOutOfDateBorrowsOne | `ACityThatRestartsBeforeItsCoordinatorsWaitsAndThenRecovers`, as nodes now wait |
| AQueryThatNoSavedViewHasGetsEachWindowOnceACoordinatorLeads | `ACityThatRestartsBeforeItsCoordinatorsWaitsAndThenRecovers`, as nodes now wait |
| ACityRestartsWithoutCoordinators | `ACityThatRestartsBeforeItsCoordinatorsWaitsAndThenRecovers`, as nodes now wait |
| **lab/sim/olddisks** | |
| CoordinatorsThatStartLateVoidTheSecondsThatWereSealedAgain | `OldCopiesGiveNoWrongAnswerBeforeTheCoordinatorsStart` |
| **lab/sim/rivals** | |
| NoAnswerLacksReadingsWhenALogIsReplacedBeyondTheReachOfAForcedLeader | gone: forcing |
| AForcedLeaderReplacesNoLogWithoutTheOperatorsWordOnceACoordinatorHasMoved | gone: forcing |
| ALogThatIsLostUnderAForcedLeaderIsReplaced | gone: forcing |
| ASuccessorUnderAForcedLeaderIsOnlyLate | gone: forcing |
| **lab/sim/slow** | |
| ADiskThatStallsCostsNeitherReadingsNorTime | `ADiskThatStallsCostsNoReadingsAndLittleTime`, with 100 ms for 30 |
| **platform/mesh/mesh** | |
| TheGreetingOfVersion7IsReadAndThatOfAnyOtherRefused | renamed for the version of the protocol |
| **platform/node/attached** | |
| AnUpdateFromOneTermIntoAnotherAppliesOnlyToTheRevisionThatItWasMadeFor | gone: a store that goes back |
| **platform/node/lease** | |
| GrantorsThatMayBeOldCopiesGiveALeaseOnlyIfNoneIsLeftThatMayRefuse | gone: leases |
| ALeaderThatMayBeAnOldCopyAlsoCountsTheGrantorsOfAnotherMember | gone: leases |
| AStationVouchesForAViewOnlyOnceItIsOnDisk | gone: leases |
| **platform/node/pieces** | |
| AnEmptyStationTakesEachOfItsGroupsFromTheOtherTwoMembers | gone: saved views |
| **platform/node/rows** | |
| OneStationsWordAboutALogCountsIfItIsSignedOrTheSavedRowIsNot | gone: saved views |
| OfTwoLentRowsTheFurtherIsTakenUnlessOnlyTheOtherIsSigned | gone: saved views |
| WhatASignatureDoesNotCoverInALentRowNeedsBothLenders | gone: saved views |
| **platform/node/tokens** | |
| ANodeOnASavedViewDropsTheTokensThatANewerViewLacks | gone: saved views |
| ANodeOnASavedViewHearsOfARevocationFromOneThatKnewNothingAtFirst | gone: saved views |
| ATokenThatWasDroppedStaysDroppedAfterARestart | gone: saved views |
| ANodeThatReachesNoNewerViewAcceptsNoTokenThatMayBeRevoked | gone: saved views |
| ANodeOnASavedViewHearsOfARevocationFromAnyStationThatKnows | gone: saved views |
| ANodeOnASavedViewHearsOfARevocationFromACoordinatorThatDoesNotLead | gone: saved views |
| AStationsListOfTokensCountsOnlyIfACoordinatorHasSignedIt | gone: saved views |
| AStolenStationTakesNoTokenAwayFromASavedViewThatHasNoSignedList | gone: saved views |
| ACoordinatorOfAnotherClusterTakesNoTokenAway | gone: saved views |
| **station/router/router** | |
| ALeaderThatARouterDoesNotKnowIsToldThatItIsWell | gone: estimates |
