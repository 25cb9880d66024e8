# A stolen station is still believed about groups that it has left

Partly fixed. Security.

**How it showed.** In an independent review, and then in tests. After it had been drained or replaced, a stolen station could still replace a group's live frames at the mergers. It can also still have routers send it the readings of a group whose log it began, or speak in slot transfers for that group or the one that has its number.

**Cause.** A station that has left still has frames, and one that comes back may lead before a view shows that. So whoever has once had a part in a log was believed.

**Fix.** A merger takes no frame from such a station for a second more than 5 s after it saw it leave, or after its own start. A predecessor's members count until its handover.

The frames of earlier seconds cannot be checked, since nobody signs them. Stations could doubt a first member that has left, but one whose view is behind would then not follow a station that has come back, which is the usual end of a repair. That has not been tried in code.
Only [a new authority](../../docs/security.md#tls) shuts a thief out.

**Cost.** A merger does not relay a former member's frames to its partner, which fetches them if it needs them. If a merger's view lacks a station's return to a group, it fetches that group's frames from the other members.

**Test.** `TestAFormerMemberCannotReplaceTheFramesOfSecondsAfterItLeft` in internal/merger. `TestAFirstMemberThatHasLeftCannotDrawAGroupsReadings` in internal/station/router is expected to fail.
