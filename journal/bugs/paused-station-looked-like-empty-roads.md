# `observed` left out the readings that a station never read

Fixed. Wrong answer.

**In the end** the estimates below were deleted, with their tests. An answer now says that one of its stations was silent, and guesses at no readings ([why](../observed.md#measure-and-do-not-estimate); `TestARoadsStationIsSilentUntilItIsBackOrForgotten`).

**How it showed.** With stations paused in an overload, 62% of evenly spread, timely readings were saved where `observed` was 0.85, and 49% where it was 0.70.
It also stayed 1 for JSON that was refused with 503, and for *stranded* senders: those whose station is dead, and who can reach no other.

**Cause.** What waits in a paused station's sockets comes after the seal, and what is sent to a dead one never comes. Neither was counted anywhere, and nor was a body that was not decoded.

**Fix.** Such readings cannot be counted, so the leader estimates them (internal/station/observed). It logs how many readings a second should have had, and what the second lacks of that counts as shed.

| when | what counts as lost | until |
|---|---|---|
| A station is silent, or readings are shed | What a second lacks of the last ones, and of that station's own usual readings | The station is heard, or ten seconds have passed |
| A station has crashed, or stays silent | What a second lacks of the least of the eight before, if chance cannot explain it | The station or the traffic is back, or the station is forgotten. Once it is replaced, only seconds with no readings count |
| A group has no readings, and a station that has fed it does not reply for ten seconds | The whole second, since a polled feed may be stranded | A reading comes, or the station is back or replaced |
| JSON is refused unread | Its announced size. Its token pays for that, or headers alone could lower `observed` | |

- **Senders that merely stop leave `observed` at 1.** Their station goes on sending the leader empty messages for 3 s, and replies when it is prompted.
- **A new leader carries on.** The log names the stations that have fed the group. If readings are missing around the start of its term, the leader prompts those and all others that it knows of, and takes any that does not reply to be dead. It keeps the last leader's estimate, and a successor log starts from its predecessor's traffic and list.
- **A distant station counts as a neighbour does.** In a large city the leader looks it up in the mergers' directory, which gives its address and shows whether it has been replaced or forgotten. A spare is found there too, since it is given a group soon after it joins.
- **The list is bounded.** It has each station once, and loses a dead one when the estimate for it ends.

To suspect a distant station without that list, whenever a new leader found readings missing, was tried first. It left `observed` low in a healed cluster.

**What has no fix.** `observed` must be 1 when a crash costs nothing, and in a cluster that has healed. Each run on the left gives every node the same messages as the one on the right, in which it must be 1.

| readings are lost | nothing is lost | expected to fail |
|---|---|---|
| Senders stay stranded, beside others, after their station is replaced | They left just as it died | `TestSendersThatAReplacedStationHasStrandedAreUnobservedBesideOthers` |
| Senders are stranded, and as many new ones arrive | They moved to another station | `TestStrandedSendersAreUnobservedBesideAsManyNewOnes` |
| A polled feed is stranded beside other senders, or after its station is replaced | The feed had ended | `TestAPolledFeedThatIsStrandedBesideOtherSendersIsUnobserved` |
| Senders are stranded as the group's log is lost, beside others or at a distant station | They had used another station, and left. Only the lost log knew which | `TestSendersThatAreStrandedAsTheLogIsLostAreUnobserved` |
| A few senders are stranded | Traffic fell by chance | |

So to err low on the left is to be low on the right, which is every ordinary crash. These attempts failed:

| attempt | outcome |
|---|---|
| Stay below 1 for as long as a station that has fed the group is dead | The first three tests passed. But 27 of 100 seeds of the simulation had `observed` low where nothing was lost, and `TestAChangeOfLeaderThatLosesNothingLeavesAllObserved` failed |
| Keep the estimate after the station is replaced | Two of about a thousand seeds had it low for good |
| Count a dead station's own traffic as lost until it is replaced | `TestAFallInTrafficIsObservedOnceADeadStationsSendersHaveMoved` failed |
| Expect a feed's last poll again | Three of some 300 seeds had it low where nothing was lost |

Vehicles' ids were not tried. They would tell some of these runs apart, but not those whose ids change, as in the tests, and [they may be used only to count a reading once](../../docs/security.md#vehicles).
Nothing is left to try for these. [The guarantees](../../docs/api.md#when-an-answer-is-in-doubt) list the limits.

**Where it errs low.** Senders may lag by the grace, so a fall in traffic within the grace before a crash is charged to the crash.
If nothing was lost, `observed` is then too low until the traffic or the station is back, or the station is replaced (or forgotten, if no readings come at all).
One of 500 new seeds of the simulation showed that (730126, at c9b0d39a), and another may: its check is unchanged. `TestAFallInTrafficJustBeforeAStationDiesIsObservedWhicheverStationItIs` and `TestAFallInTrafficJustBeforeAStationWithFewSendersDiesLeavesAllObserved` were expected to fail.

| attempt | outcome |
|---|---|
| Lower the usual traffic if the fall is more than the dead station's own senders explain | It mended that seed, but not a crash of the leader, of two stations, or of the one that carried the traffic. And `observed` stayed 1 with 75% lost, in `TestSendersThatAreStrandedJustAfterAFallInTrafficAreUnobserved`. That is worse, so it was undone |
| The same, with a margin of half that station's readings | It no longer mended the fall that it was for |
| Note how far each station's senders lag, and lower the usual traffic to that of the seconds which its crash cannot have touched | Both tests still failed. And after a dip of one second just before the crash, `observed` stayed 1 with a third lost |

Logging each station's share of each second, and how far its senders lag, could narrow the case, but not close it: a crowd that leaves just before its station dies looks like one that is stranded. Only the lag was tried, and only in the leader's memory.

**When the leader changes just after the crash.** No sealed second then lacks the stranded readings. The next leader suspects every station when it closes the first that does.
It used to charge none of the seconds that were open then, so `observed` was wrongly 1 for about the grace, and again under each further leader that came as soon.
Now it charges from the next second, and stations that are well have until that is closed to reply.

In 72 runs the leader restarted up to 2.5 s after the crash, with graces of 0.5 to 8 s. Of the 14 seconds after the crash in each, 395 in all were wrongly called observed, and now 3 are.
Where the senders merely stopped, the same seconds were low as before. The simulation's 270 seeds of random faults and 630 new ones passed.

The first second that falls short is still missed, and one more if the lead changes again at once. `TestANewLeaderDoesNotMissTheFirstSecondsOfStrandedSenders` was expected to fail.
To charge that second too mended it. But no station has been prompted by then, so `observed` was low wherever traffic fell, and `TestAChangeOfLeaderThatLosesNothingLeavesAllObserved` and `TestStrandedSendersAreUnobservedUntilTheyOrTheirStationAreBack` failed.
Left to try: prompt the feeders as soon as a term begins.

**What a review found.** These are fixed too.

| `observed` was | when | fix |
|---|---|---|
| 1, wrongly | Copies of other readings, which count until the seal, made up for what a second lacked | The estimate is logged in any case, and the seal judges it |
| 1, wrongly | A merger had been cut off since before a station of the city file first joined | Only the coordinators are believed that a station is forgotten. They are asked too about a group whose own station the mergers lack |
| 1, wrongly | A leader in a small city had been cut off since before a new station had a seat, and took it to be replaced | It asks the directory about a station whose group its view lacks |
| low | The leader of a group that never had readings died | No list is logged before the first reading |
| low | A feeder was forgotten while the group had no leader | A leader looks up an absent feeder that its view lacks, in a small city too |
| low | A distant spare died before it had a group | The coordinators' directory says that it has none |

The first fixes of the last two believed any view that lacked the station. A leader or merger that was cut off from the coordinators then took a new station for a forgotten one, and `observed` was 1 with everything lost.

**When the coordinators have lost a station's join.** They then lack it, as after `forget`, and another independent review showed that `observed` went back to 1.
So only a tombstone now shows that a station is forgotten, and not a reply or a full view that merely lacks it. The store already kept those, for the last 4,096 nodes, so stations that earlier versions forgot have one too.
`forget` also writes one for a station that is not listed.

It was still wrongly 1 if a station was forgotten and came back under its name, and the coordinators went on from disks of the time between. They then had the tombstone of its earlier life.
So a gateway now sends back its nodes with its lost queries, and a tombstone is deleted if that view had been through it and lists the node all the same.
A new leader calls no station forgotten until it has heard a gateway, and the others have had 3.5 s.

That did not help if every gateway had missed the return. And the store need lose nothing: a forgotten station can start from its saved view and take readings without ever reaching the coordinators.
So the directory now gives a tombstone's revision, and a group's leader believes only one that is newer than its own view was at the station's last readings. Otherwise it takes the station to be replaced.

Two cases are left, with tests that were expected to fail. A new id for the station avoids both.

- That revision is not logged, so a later leader believes the tombstone (`TestAReturnThatIsUnknownToTheCoordinatorsHidesNothingFromANewLeader`).
- A leader that was cut off from the coordinators since before `forget` takes the old tombstone for news (`TestALostReturnHidesNothingFromALeaderThatMissedThatTheStationWasForgotten`).

These two attempts each changed the log, its snapshots and the store, and were not kept:

| attempt | outcome |
|---|---|
| Log each feeder's incarnation, and keep one with the tombstone | A lost return was mended, under a new leader too. But a station that never reaches the coordinators has no new incarnation, and nor does a leader learn it if it and the mergers are cut off. `observed` was still 1 in those |
| Log the second in which each feeder was heard again, and keep that of `forget` with the tombstone | All these cases were mended. But `forget` had no effect while the coordinators' clocks were an hour behind. And a leader could no longer act on a removal in its view, so `TestStrandedSendersAreUnobservedUntilTheyOrTheirStationAreBack` failed |

A third logged each feeder's revision with the list, and needs no clock. It mended the first case but not the second, and the other tests of a return and of a forgotten feeder passed.
It was not kept, because it needs a new kind of entry and a field in snapshots, and was tried neither under random faults nor against old folders or a stolen leader. Left to try: those.

**Cost.**

- `observed` errs low: for up to ten seconds when a silent station's senders have moved, when traffic falls just as a station dies, and on an empty road while a station that has fed it is dead and not replaced.
  "Just as" reaches back by the grace, since senders may lag by that much.
- A dead station whose join the coordinators have lost is never replaced, and the status does not list it. `observed` is low for it until it or the traffic is back, or it is forgotten by name. The coordinators' directory has a new field.
- A station that has come back must be forgotten again, also if the coordinators have lost the second `forget`, or never heard of the return. `observed` can stay low until then (`TestAStationWhoseSecondForgettingIsLostIsMissedUntilItIsForgottenAgain`).
  So must one that was forgotten while it was cut off from the coordinators and still took readings.
- If traffic falls just as the leader changes, a station that is well may reply too late. In a large city whose distant senders all stopped as the leader restarted, one or two more seconds were low in 6 of 23 seeds.
- A gateway's lost view is larger by about 200 bytes for each node.
- A group's leader that has to ask whether a station is forgotten gets no such answer in the first 3.5 s of a coordinator's term, nor before a gateway has reported in it. `observed` stays low meanwhile.
- Up to six empty messages after a router's last reading for a group. A prompt in each round to an absent station, and up to two lookups a second while a distant one is absent. A group with no readings prompts each station that has ever fed it every ten seconds or so, under any leader, and asks all its mergers about the distant ones each time.
- One or two small log entries for each second in which readings are shed or a station is silent or absent, even if nothing is missing.
- Two new kinds of log entry, and their fields in snapshots. Programs before 0.4.0 cannot read the first, and those before 0.6.0 the second, which is written whenever the list changes.

**Test.** All but the last three rows are in internal/station/unobserved_test.go.

| case | tests |
|---|---|
| A station is paused or dead | `TestTheReadingsThatWaitAtAPausedStationAreUnobserved`, `TestReadingsThatAStationNeverReadsAreUnobserved`, `TestStrandedSendersAreUnobservedUntilTheyOrTheirStationAreBack`, `TestAFewIrregularSendersThatAreStrandedDoNotLookLikeEmptyRoads`, `TestCopiesOfReadingsDoNotHideStrandedSenders`, `TestLaggingSendersThatAreStrandedAreUnobserved`, `TestSendersThatAreStrandedJustAfterAFallInTrafficAreUnobserved` |
| The leader changes | `TestStrandedSendersStayUnobservedThroughAChangeOfLeader`, `TestStrandedSendersStayUnobservedThroughTwoChangesOfLeader`, `TestSendersAreUnobservedIfTheirStationDiesTogetherWithTheLeader`, `TestStrandedSendersStayUnobservedInASuccessorLog`, `TestSendersThatAreStrandedJustBeforeTheLeaderRestartsAreUnobservedInEverySecond`, `TestANewLeaderMissesStrandedSendersOnlyBrieflyWhateverTheGrace` |
| A polled feed | `TestAFeedIsUnobservedIfItsStationDiesBetweenTwoPolls`, `TestAPolledFeedIsUnobservedHoweverItsStationIsLost`, `TestAPolledFeedIsUnobservedIfItsStationDiesLongAfterAChangeOfLeader`, `TestAStrandedPolledFeedStaysUnobservedThroughAChangeOfLeader`, `TestAPolledFeedWhoseDistantStationDiesIsUnobserved` |
| Nothing is lost | `TestSendersThatStopLeaveAllObserved`, `TestSendersThatStopJustBeforeTheLeaderRestartsAreNotTakenToBeStranded`, `TestARoadThatNeverHadReadingsIsObservedAfterItsLeaderHasDied` |
| A distant or new station, in internal/lab/sim | `TestWhatADistantStationStrandsIsUnobservedUntilItIsBackOrReplaced`, `TestARoadThatLostAllItsSendersIsUnobservedUntilTheirDistantStationIsForgotten`, `TestARoadIsObservedIfItsSendersStationIsForgottenWhileItHasNoLeader`, `TestARoadIsObservedOnceASpareThatFedItAndNeverHadAGroupIsForgotten`, `TestAMergerThatHasNotHeardOfANewStationDoesNotHideWhatThatStrands`, `TestALeaderThatHasNotHeardOfANewStationDoesNotHideWhatThatStrands`, `TestALeaderThatHasNotHeardOfANewStationDoesNotTakeItToBeReplaced`, `TestAMergerThatMissedAStationsFirstJoinDoesNotHideWhatThatStrands`, `TestCoordinatorsThatLostAStationsJoinDoNotHideWhatThatStrands`, `TestARoadIsObservedIfItsLeaderGetsAWholeViewAfterTheSendersStationIsForgotten` |
| A lost return | `TestCoordinatorsThatLostAForgottenStationsReturnDoNotHideWhatThatStrands`, `TestALostReturnThatEveryGatewayHasMissedDoesNotHideWhatTheStationStrands`, `TestALostReturnHidesNothingFromANewLeader`, `TestAForgottenStationThatReturnsUnknownToTheCoordinatorsDoesNotHideWhatItStrands` and `TestALostReturnInASmallCityHidesNothingWhileTheGatewaysAreDown` in internal/lab/sim, `TestOnlyAViewThatShowsAStationsReturnTakesAwayItsTombstone` in internal/coordinator |
| JSON, in internal/station/ingest | `TestTheStationIsToldOfJSONThatIsRefusedUnread`, `TestTheStationIsToldOfAnMQTTPacketThatIsRefusedUnread`, `TestATokenPaysForTheWholeOfABodyThatItOnlyAnnounces` |
