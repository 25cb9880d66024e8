# A deposed leading coordinator went on confirming its term

Fixed. Wrong answer.

**How it showed.** The leader and one peer were cut off together, that peer was replaced, and the third resumed with the replacement. The old leader's commits
without rows still succeeded. So it could serve old lists as current, acknowledge a repeated `PUT` of a deleted query, and renew leases.

**Cause.** Such a commit asked only Raft, in which the old leader still had a majority. Only writes waited for the in-sync set, which the witnesses refuse to a
deposed leader.

**Fix.** Every commit waits for the in-sync set. While that has only two members, every commit also asks the witnesses again. Before, a leader whose set of
two was recorded asked them nothing more, and went on acknowledging beside two that had been given `resume-coordinators`. Now it acknowledges nothing once most
stations know of the other side, or if it cannot reach them.

A gateway that reaches a leader gives `resume-coordinators` to no other coordinator. And an order to do without the witnesses ends, for that term, as soon as they reply, and the leader is then fenced like any other.

One case is open, and no fix exists for it: `resume-coordinators` is given, from where no leader can be reached, to two that do not reach most stations, while the earlier process of one still leads with
the third and does. Both sides acknowledge, and what the old side acknowledged is lost. To the two, that is the same as when the others are dead, which is what
the command is for. To the old side, it is the same as one dead coordinator, which it must outlast. The same holds if the old side has been given that command too, and reaches no witnesses.
If the old side has three coordinators and hears most stations, a destination of slots that the new side has forgotten can also [keep them for 25 s too long](a-forgotten-transfer-is-not-waited-for.md).
The runbook says to make sure first that the earlier process has stopped. Readings are safe in that case, since [a forced leader gives no leases](a-forced-leader-gave-leases-beside-another.md).

**Cost.** A read takes one more round among the coordinators. With one of them down or slow, every commit also takes a message to each station and the replies of most,
but no write to their disks. With 250 stations in one process, on a busy machine, that made a write take 11 ms in place of 4. With one down and most stations too, in either order, reads and writes wait for them or for `resume-coordinators`, which takes up to 2 s longer, and leases come only from grantors.

**Test.** `TestALeaderThatTheWitnessesHaveGivenUpConfirmsNothing`, `TestALeaderWhoseSetOfTwoIsRecordedConfirmsNothingAfterAForcedResume`,
`TestALeaderOfTwoWaitsForTheWitnessesUntilOneOrderWaivesThem` and `TestAnOrderEndsWhenTheWitnessesReplyAgain` in internal/coordinator/etcd;
`TestCoordinatorsAreNotOrderedToResumeBesideOneThatLeads` in internal/model/control.
`TestOneSideLeadsAfterAResumeThatWasForcedWithoutTheWitnesses` in internal/coordinator/etcd was expected to fail.

**Since.** [0.8.0](../three-or-five.md) has no `resume-coordinators`, and its tests went with it. `TestAMemberAndTheReplacementOfAnotherDoNotLeadBeyondACut` in internal/coordinator/etcd shows that no second leader arises. Copies of all three, started beside their originals, are more bad disks than the coordinators promise to bear.
