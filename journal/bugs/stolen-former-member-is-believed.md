# A stolen station is still believed about groups that it has left

Partly fixed. Security.

**How it showed.** In an independent review, and then in tests. After it had been drained or replaced, a stolen station could still replace a group's frames at the mergers, and add frames to the members' archives.
If it had begun the group's log, or had the group's number, it could also pose as the log's leader, have routers send it readings and call them saved, give back transferred slots that the group still used,
and give the coordinators a row that made it a member again. A router went on following any leader that had left, for as long as that one replied.

**Cause.** A station that has left still has frames, and one that comes back may lead before a view shows that. So whoever has once had a part in a log was believed.

**Fix.** In Raft, routing, slot transfers and notes to grantors, a station that has left is a stranger, and one that comes back is like any new member.
A router drops a leader that has no vote by a new row, and looks up a distant group again each minute. If its view is behind, the members name the leader to it.
The coordinators take a row from such a station only if its signature shows that the store has lost something.

A merger takes no frame from it for a second more than 5 s after it saw it leave, or after its own start. A predecessor's members count until its handover.
A member copies none for a second more than a minute after the group's last change, or after its own start.

Frames of earlier seconds must be believed. A station that holds the last copies, because the other disks were lost, sends just what a thief would. And a thief could have added them while it was still a member.
That ends with the retention, but a restart of a merger or a member moves the limit on. A second of leaving in the row would not move, but would refuse the last copies if the store had been put back. That has not been tried in code.
A signed note of a log's progress counts too whenever it was signed, since honest ones outlast their leaders. A false one can cost a new log.
Only [a new authority](../../docs/security.md#tls) shuts a thief out.

**Cost.** A merger does not relay a former member's frames to its partner, which fetches them if it needs them. If a merger's view lacks a station's return to a group, it fetches that group's frames from the other members.
A leader whose view lacks the return, or the other group's row, takes no step of a transfer with that group until it has it. Followers in a group whose members have ever changed reply to each question for its leader.

**Test.** In internal/station, `TestAStationThatHasLeftAGroupCannotGiveBackItsSlots` and `TestARouterWhoseViewIsBehindFollowsAStationThatHasComeBack`. In its packages, `TestAFirstMemberThatHasLeftCannotLeadALog`,
`TestAFirstMemberThatHasLeftCannotDrawAGroupsReadings`, `TestALeaderThatHasLeftItsGroupIsNoLongerFollowed`, `TestALeaderThatHasLeftADistantGroupIsNotFollowedForGood` and `TestFramesAreNotCopiedFromAFormerMemberForSecondsAfterItLeft`.
`TestAStationThatHasLeftAGroupGivesBackItsRowOnlyIfItProvesALoss` in internal/coordinator, and `TestAFormerMemberCannotReplaceTheFramesOfSecondsAfterItLeft` in internal/merger.
`TestAFormerMemberCannotAddAFrameOfASecondBeforeItLeft` in internal/station/archive is expected to fail.
