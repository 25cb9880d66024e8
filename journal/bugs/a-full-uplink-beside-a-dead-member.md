# Beside a dead member, a group whose uplink was full could save nothing for over 15 s

Partly fixed. Late answers.

**How it showed.** In seeds 8840037, 7001090 and 2250190 of the simulation. In each, a surge or a catch-up filled the uplink of one of the two members that were left.

**Cause.** Raft's messages between a successor's two voters waited behind forwarded readings. The leader stepped down, and the next election had to cross the same queue.

**Fix.** While a log has two voters, no readings are queued beyond 100 ms of a stated uplink, and its leader [waits longer for the other voter](../successor-logs.md#twice-what-the-uplink-carries).
Without these, 9 of 400 seeds that force the case miss the limit. With them none of 4,000 did, and the three seeds pass, though their draws have moved.
There is little to spare: about one seed in 80 needs over 14 s. An earlier search found 2 misses in 1,000, in which the leader's own appends filled the link, and that is still open. With an uplink of 11 kB/s that is offered eight times its width, 8 of 20 seeds miss the limit, and none without the surge. In their last seconds, Raft's messages are most of what that station sends to the other voter. Left to try: limit a leader's unacknowledged appends by its stated uplink while the log has two voters.

**Cost.** Meanwhile, a station with a narrow uplink holds readings back sooner.

**Test.** `TestThePromisesHoldWhileAMemberIsDeadAndAnotherIsOfferedTwiceItsUplink` in internal/lab/sim, with the long set's seeds. `TestSavingResumesInTimeWhileAMemberIsDeadAndAnotherIsOfferedEightTimesItsUplink` there is expected to fail.
