# A former member's frame for slots that had come back was refused, and the hand-off acknowledged

**Open.** Lost data.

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

**Open again** for those seconds. `TestSlotsThatWereTakenBackAreHandedOffAfterAnotherFormerMembersCopy` is expected to fail. Nothing new was tried, since the argument above still holds.
