# `observed` was sometimes too low long after a full uplink and a dead member had healed

Fixed. Misleading output.

The estimate that this is about has since been [replaced by measurements](../observed.md#measure-and-do-not-estimate), and so have its tests.

**How it showed.** In about 3 of 1,000 seeds of `TestThePromisesHoldWhileAMemberIsDeadAndAnotherIsOfferedTwiceItsUplink`, a window's `observed` was 0.84 to 0.95, from 14 s to a minute after the healing,
though nothing kept a reading from being saved. No count was wrong. In one more seed a window was answered after 4.1 s, which had [another cause](a-dropped-destination-delayed-an-answer.md).

**Cause.** A leader took two bursts of late readings for a feed if the second had any that were stamped after the first came, and then expected more for twice the time between them.
But a backlog has such readings too, if its cause outlasts its first resends.

**Fix.** The second burst counts only if its mean stamp has moved on by at least half the time since the burst before, as a feed's does. Otherwise it takes a further burst with newer stamps, after a pause.
And the first burst lasts for as long as most of it is shed, so readings that were stamped meanwhile are no sign of a feed. After that, 1,400 seeds of 1,400 passed.
A later seed, of `a-member-is-started-elsewhere`, had a burst of older resends between the two, which made the last seem to keep up. Such a burst is now passed over.

**Cost.** A feed in bursts that falls behind by over half a second in each second is noticed one burst later, and one of which every other burst is wholly shed a few bursts later. Resends that come oldest first, in three bursts, can still look like a feed, as docs/guarantees.md says.

**Test.** `TestABacklogThatGrewAfterItsFirstResendsIsNotTakenForALateFeed` and `TestAFeedThatFallsEverFurtherBehindIsNoticed` in internal/station, and `TestBurstsAreAFeedOnlyIfTheirStampsKeepUpOrGoOnMoving` in internal/station/observed, which has the patterns of the seeds that failed.
