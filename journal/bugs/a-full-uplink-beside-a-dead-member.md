# Beside a dead member, a group whose uplink was full could save nothing for over 15 s

Partly fixed. Late answers.

**How it showed.** In seeds 8840037, 7001090 and 2250190 of the simulation. In each, a surge or a catch-up filled the uplink of one of the two members that were left.

**Cause.** Raft's messages between a successor's two voters waited behind forwarded readings. The leader stepped down, and the next election had to cross the same queue.

**Fix.** While a log has two voters, no readings are queued beyond 100 ms of a stated uplink, and its leader [waits longer for the other voter](../successor-logs.md#twice-what-the-uplink-carries).
Without these, 9 of 400 seeds that force the case miss the limit. With them none of 4,000 did, and the three seeds pass, though their draws have moved.

With an uplink of 11 kB/s that is offered eight times its width, 14 of 60 seeds still missed. A trace of its bytes showed appends, acks and lookups that queued for the other voter, and bursts of forwards from before the successor began.
So while over 50 ms of the uplink wait for that voter, [and it is heard](a-silent-voter-had-other-groups-shed.md), the station sheds and refuses all readings, and the short queue also holds while a log has no leader. Then 8 of 400 seeds miss.

Those are still open. In some, one round's appends make a queue of seconds. In others, offers of slots, acks and Raft's own messages nearly fill such a link with no readings, so a queue hardly drains.
A limit on a leader's uncommitted bytes was tried, and so was one on a round's batches, and neither helped. Left to try: repeat an offer of slots only when the queue to its peer is empty, or give Raft's messages a connection of their own.

**Cost.** Meanwhile, a station with a narrow uplink holds readings back or sheds them sooner.

**Test.** `TestThePromisesHoldWhileAMemberIsDeadAndAnotherIsOfferedTwiceItsUplink` and `TestAFloodedUplinkRarelyDelaysASuccessor` in internal/lab/sim, with the long set's seeds. `TestSavingResumesInTimeWhileAMemberIsDeadAndAnotherIsOfferedEightTimesItsUplink` there is expected to fail.
