# Old copies were not found out if their log was lost before the coordinators had saved its jump

Fixed. Wrong answer.

**How it showed.** In the simulation. A group started from [old copies](old-copies-beside-nodes-that-knew-better.md) while the coordinators were down and the mergers cut off. Two or three of its disks were then emptied. The seconds that it had sealed again never became void.

**Cause.** A jump got into the group's row only when most members reported it.

**Fix.** When a log is replaced, the row takes the jumps since its record from the member that has reported the newest seal. It also takes a lone member's jump when the record passes it. Neither makes anything void unless a witness contradicts it.
If most members report the log as lost, the time from 3 s after that seal until the next log counts as one more jump. So a witness that saw the log go on, when no remaining member or coordinator did, makes that time void.
What no remaining node can know is [still open](old-copies-beside-nodes-that-knew-better.md).

**Cost.** That also happens without old copies: if a log goes on while the coordinators are down, and then loses all three disks, or two while the third member is behind or restarts.
The whole city's history from 10 s before that seal until the next log is then `incomplete`, and its bins are set aside.
A stolen member can name false jumps when the others are down or the log is replaced, but only of seconds since the record.

**Test.** `TestSilentMergersShowOldCopiesWhoseLogIsLostBeforeTheCoordinatorsReturn`, `TestSilentMergersShowOldCopiesOfWhichOnlyOneMemberIsLeft` and `TestNothingIsVoidIfALostLogWasSeenToItsEnd` in internal/lab/sim.
