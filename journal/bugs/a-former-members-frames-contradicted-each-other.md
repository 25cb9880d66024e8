# A former member's frame for slots that had come back was refused, and the hand-off acknowledged

**A limit,** by the proof below. The tests that were expected to fail are replaced, as the last paragraph says.

**It was open** for seconds from before an upgrade to 0.8.0. Lost data.

**How it showed.** In an independent review of [the fix for stolen former members](stolen-former-member-is-believed.md), and in one seed of 40 of a new scenario. Only a former member had the frames of a second in which transferred slots had come back late.
That second stayed `incomplete` for good, and the station counted as drained. Its readings were on the members' disks, but no answer that needed those slots could count them.

**Cause.** Such a second has two frames. The sealed one says that the slots are another group's, and a later, empty one that they are not. A member took the first, and refused the second for contradicting it. It held back its acknowledgement only for refused frames with readings.

**Fix.** The frames of one second in one reply are not compared with each other. And a hand-off is not acknowledged if a refused frame has slots of which the member holds no share.

The empty frame is still refused if the members already have the sealed one, as from another former member. No fix exists for that: a thief that wants to hide a destination's readings offers the same bytes to members in the same state, and an answer would then be `ok` without them.
The destination's frames cannot decide, since it may be the one that is down, or have lost them. Nothing is left to try. An operator who trusts the station can [copy its segments](../../docs/operations.md#upgrading) to a member.

**Cost.** In that case the drain waits until the frames expire.

**Test.** `TestTheLastCopiesOfASecondInWhichSlotsWereTakenBackAreAllHandedOff` and `TestAStationIsStillNeededIfTheMembersHaveRefusedItsSlotsThatWereTakenBack` in internal/station/framestore; `TestTheLastCopiesAreAnsweredFromAfterSlotsCameBackLate` in internal/lab/sim.
`TestSlotsThatWereTakenBackStayWithAFormerMemberThatComesAfterAnothersCopy` in internal/station/framestore holds what remains.

**Closed** by [pairs](../../docs/replication.md). A second has one frame, unless it is from before an upgrade to 0.8.0. [What became of the earlier tests](../ported-tests.md).

**Why it is open** for those seconds. A merger needs the second frame only if it cannot get the borrower's, since it takes slots that a borrower's frame lacks for empty.
So take two runs in which the borrower's frame is out of reach. In one the slots were taken back. In the other the borrower saved readings in them, and a former member that has since been stolen makes up the empty frame.
Frames carry no signature, so every node that can be heard has the same disk and messages in both. To take the frame gives an `ok` answer without saved readings in the second run.
Only an operator can tell them apart, and `TestSlotsThatWereTakenBackAreHandedOffOnceAnOperatorCopiesThem` shows that way.
We tried taking a frame without readings over slots that were transferred. `TestAFormerMemberCannotSpeakOfSlotsThatWereTransferred` then failed, which is that second run. It was undone.
`TestSlotsThatWereTakenBackAreHandedOffAfterAnotherFormerMembersCopy` is expected to fail.

An independent review, by reading, accepts the proof while the borrower's frame is out of reach. It does not cover the drain's wait when that frame can be had.

**How it ended.** Nothing is lost: the second is `incomplete`, the station keeps the frame and is not called drained, and an operator can copy it. `TestSlotsThatWereTakenBackStayWithAFormerMemberThatComesAfterAnothersCopy` and `TestSlotsThatWereTakenBackAreHandedOffOnceAnOperatorCopiesThem` hold that.
