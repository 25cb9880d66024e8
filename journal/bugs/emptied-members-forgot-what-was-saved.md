# Members that were emptied in turn could not tell which readings were saved

Fixed. Hang.

**How it showed.** An [independent check](../independent-check.md) emptied a group's three members one after another, each once `/healthz` of the last said 200. An earlier reading then stayed `unknown` for the rest of its resend horizon.

**Cause.** A frame names no vehicles, so only the two logs of a second can answer a resend. An emptied member copied the frames, but no log.

| option | |
|---|---|
| Keep each second's identities beside its frame, as cities with later graces do | By calculation 32 more bytes sent and 48 more written for every reading, on 28 and 28, for a case that is rare. |
| Call the member healthy only when the horizon has passed | No code, but a minute or more for each station of a rolling replacement. |
| Copy the entries into the member's own log | That log is evidence for closes, and its seconds depend on each other's dictionaries. |
| **Copy them into memory** | Chosen. It costs nothing until a folder is lost, and then 16 bytes a reading until the horizon, up to 64 MB a group. |

**Fix.** A member whose folder is not the one that a closed epoch names fetches that epoch's entries within the horizon from the other two, and keeps each second that leads to its sealed digest. It is healthy only then.
It gives up on a member that stays silent for 4 s.

An old disk that is not marked as restored looks like the same folder, and is [not made up for](old-disks-in-turn-forget-what-was-saved.md). Nor is a copy kept through a restart, unless another member still has the second.

**Test.** `TestAResendIsSettledAfterAllMembersAreEmptiedInTurn` in internal/station.
