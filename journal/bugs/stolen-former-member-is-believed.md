# A stolen station is still believed about groups that it has left

Fixed. Security.

**How it showed.** In an independent review, and then in tests. After it had been drained or replaced, a stolen station could still replace a group's frames at the mergers, and add frames to the members' archives.
If it had begun the group's log, or had the group's number, it could also pose as the log's leader, have routers send it readings and call them saved, give back transferred slots that the group still used,
and give the coordinators a row that made it a member again. A router went on following any leader that had left, for as long as that one replied.

**Cause.** A station that has left still has frames, and one that comes back may lead before a view shows that. So whoever has once had a part in a log was believed.

**Fix.** In Raft, routing, slot transfers and notes to grantors, a station that has left is a stranger, and one that comes back is like any new member.
A router drops a leader that has no vote by a new row, and looks up a distant group again each minute. If its view is behind, the members name the leader to it.
The coordinators take a row from such a station only if its signature shows that the store has lost something.

A merger takes nothing from a station that has no vote in any of the group's logs. A predecessor's members count until its handover.
A member first copies what every other member has of a second. It then takes a former member's frame only if none of those accounts for the same slots.
It takes none of a second more than a minute after the station left. That date is in the group's row, so no restart moves it. It is set anew if the store has lost commits, in which the station may have come back.

The first version of this fix [left a member deaf to a station that had come back](a-member-missed-a-stations-return.md), [held up a drain](a-drain-waited-for-disputed-frames.md),
[refused honest frames](a-former-members-frames-contradicted-each-other.md), and [waited for a silent member without end](a-silent-member-kept-the-last-copies-unused.md).

Two things remain, and no fix exists for either. Nothing is left to try.

- The thief can invent frames that every present member has lost, or that only one has which has been silent for two minutes, of seconds before that date. Take one run in which an honest station holds the last copy of a frame, and another in which the true frame was different, and a thief offers the first one.
  Once the members' disks are lost, and the mergers have restarted, every node that can be heard is in the same state in both. In the first run the frame must be taken, or saved readings are lost.
  A checksum kept elsewhere would be one more copy that can be lost in the same way.
- A note of a log's progress that it has signed counts whenever it is shown, and a false one can cost a new log. An honest note can arrive as late, from a witness that was cut off, and be the only sign that the members' disks are old copies.
  Nothing in a note proves when it was signed. To refuse it would give wrong answers with no thief at all.

Only [a new authority](../../docs/security.md#tls) shuts a thief out.

**Cost.** If only a former member has some frames, answers that need them wait until a member has copied them, at 4 MB a second. That begins only when each other member has been heard or replaced, but for one that has been silent for two minutes. A drain waits as long, and until they expire if the members have refused frames with readings.
An empty frame for slots that were taken back [may be refused](a-former-members-frames-contradicted-each-other.md), since a forged one looks the same.
A station's last copies are refused if every node but itself has forgotten that it came back, and its row shows no further progress than the store's.
Rows have a new field, with about 12 bytes for each station that has left.
If a merger's view lacks a station's return to a group, it fetches that group's frames from the other members.
A leader whose view lacks the return, or the other group's row, takes no step of a transfer with that group until it has it. Followers in a group whose members have ever changed reply to each question for its leader.

**Test.** In internal/station, `TestAStationThatHasLeftAGroupCannotGiveBackItsSlots` and `TestARouterWhoseViewIsBehindFollowsAStationThatHasComeBack`. In its packages, `TestAFirstMemberThatHasLeftCannotLeadALog`,
`TestAFirstMemberThatHasLeftCannotDrawAGroupsReadings`, `TestALeaderThatHasLeftItsGroupIsNoLongerFollowed`, `TestALeaderThatHasLeftADistantGroupIsNotFollowedForGood`, `TestFramesAreNotCopiedFromAFormerMemberForSecondsAfterItLeft`,
`TestAFormerMemberCannotAddAFrameOfASecondBeforeItLeft`, `TestAFormerMemberCannotGetAheadOfTheMembersThatANewOneCopiesFrom`, `TestAFormerMemberCannotReplaceADamagedFrame` and `TestARestartLetsAFormerMemberAddNoFrameOfASecondAfterItLeft`.
`TestAStationThatHasLeftAGroupGivesBackItsRowOnlyIfItProvesALoss` and `TestADepartureKeepsItsDateUnlessTheStationMayHaveComeBack` in internal/coordinator. `TestAWitnessTakesANoteOnlyFromAStationThatHasAVoteInTheLog` in internal/platform/node.
`TestAFormerMemberCannotReplaceTheFramesOfSecondsAfterItLeft` and `TestAFormerMemberCannotReplaceTheFramesOfSecondsBeforeItLeft` in internal/merger.
`TestTheLastCopiesAreHandedOffAndAnsweredFromAStationThatHasLeft` in internal/lab/sim shows that honest copies are still used.
`TestAFormerMemberCannotInventAFrameThatAllMembersHaveLost` in internal/station/framestore was expected to fail.

**Since.** In [0.8.0](../three-or-five.md) no station gives a row back to the coordinators, and the tests of that are gone.

**Closed** by [pairs](../../docs/replication.md). A frame must fit the recorded chain. `TestAFrameThatDoesNotFitTheRecordedChainIsTakenFromNobody` shows that. [What became of the earlier tests](../ported-tests.md).
