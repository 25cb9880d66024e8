# Beside a dead member, a group whose uplink was full could save nothing for over 15 s

Fixed. Late answers.

**How it showed.** In seeds 8840037, 7001090 and 2250190 of the simulation. In each, a surge or a catch-up filled the uplink of one of the two members that were left.

**Cause.** Raft's messages between a successor's two voters waited behind forwarded readings. The leader stepped down, and the next election had to cross the same queue.

**Fix.** While a log has two voters, no readings are queued beyond 100 ms of a stated uplink, and its leader [waits longer for the other voter](../successor-logs.md#twice-what-the-uplink-carries).
Without these, 9 of 400 seeds that force the case miss the limit. With them none of 4,000 did, and the three seeds pass, though their draws have moved.

With an uplink of 11 kB/s that is offered eight times its width, 14 of 60 seeds still missed. A trace of its bytes showed appends, acks and lookups that queued for the other voter, and bursts of forwards from before the successor began.
So while over 50 ms of the uplink wait for that voter, [and it is heard](a-silent-voter-had-other-groups-shed.md), the station sheds and refuses all readings, and the short queue also holds while a log has no leader. Then 50 of 1,300 seeds missed. Their traces showed four more causes:

- What routers had held during the outage arrived at once, and one round's entry took seconds to leave. A leader now refuses batches that would keep a stated uplink busy for over a second.
- One large message made its sender look silent for 1.5 s, and the other voter stepped down. A leader of two voters now waits its 4 s unless the connection has broken. It reports the silence meanwhile, so that a further successor is not delayed.
- Refusals of lookups filled the link, and each brought the batch back. While the other voter waits, lookups from peers get no reply.
- Offers of slots were repeated in every round. While the uplink is full they are repeated once a second.

Now 2 of those 1,300 seeds miss, 559 and 908. In both, `--replace-after` is 3 s and a round takes 150 ms. A third member joins at once, and empty rounds, offers and refusals alone are about all that 11 kB/s can carry.
An independent review took the last two changes out again. With replies to lookups, 14 of 1,000 seeds missed in place of 1. With offers in every round, 11 of 2,000 did in place of 1.
These were tried and did not help: a limit on a leader's uncommitted bytes; a tighter limit on a round's batches; and sending an offer only when the queue to its peer is empty, with which 28 of 300 seeds missed in place of 12.
A connection of its own for Raft was not built. It adds no room, and the appends that fill the queue would be in it.
Rounds of at least 500 ms while the uplink is full, or the other voter waits for it, were tried too. Seeds 559 and 908 then pass, but 4 of the first 2,410 miss, which is the same rate as before. That was not kept.

That review also found that lookups got no reply if the uplink was idle, and it was the voter's own link that was slow. Then 67 of 100 resends of a stopped log's seconds were `unknown`, and none had been before. They are now answered unless a third of the uplink was used in the last second.
Above that the bug remained: with 35%, 64% and 84% of the uplink used, 8, 35 and 95 of 100 resends were `unknown`, and none if lookups are always answered. So they are also answered while the uplink needs at most 50 ms for what it has to send.

**Cost.** Meanwhile, a station with a narrow uplink holds readings back or sheds them sooner, and a resend may wait 2.5 s for its `unknown`. Also with no fault, a burst beyond a second of a leader's stated uplink is `unknown`, and a transfer of slots from a full uplink may take a second longer.

**Test.** `TestThePromisesHoldWhileAMemberIsDeadAndAnotherIsOfferedTwiceItsUplink` and `TestAFloodedUplinkRarelyDelaysASuccessor` in internal/lab/sim, with the long set's seeds. `TestALeaderTakesNoMoreOfABurstThanItsUplinkSoonCarries` and `TestASuccessorsLeaderOutlastsAShortSilenceOfItsOtherVoterAndReportsIt` in internal/station,
with `TestLookupsGetNoReplyWhileASuccessorsOtherVoterWaitsForAFullUplink` and `TestAnUnansweredOfferIsRepeatedOnlyOnceASecondOnAFullUplink`. `TestALogIsStoppedWhileItsLeaderWaitsForItsOnlyOtherVoter` in internal/coordinator.
`TestSavingResumesInTimeWhileAMemberIsDeadAndAnotherIsOfferedEightTimesItsUplink` in internal/lab/sim was expected to fail.
`TestAStationWithAnIdleUplinkAnswersLookupsWhileASuccessorsOtherVoterHasASlowLink` in internal/station and `TestAStationWithAThirdOfItsUplinkFreeAnswersLookupsWhileASuccessorsOtherVoterHasASlowLink` show the case of a slow voter.

**Closed** by [pairs](../../docs/replication.md). Nobody is elected or catches up, and none of 1,000 seeds misses the limit. `TestSavingResumesInTimeWhileAMemberIsDeadAndAnotherIsOfferedEightTimesItsUplink` shows that. [What became of the earlier tests](../ported-tests.md).
