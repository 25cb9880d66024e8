# Old copies were not found out if their log was lost before the coordinators had saved its jump

A limit. Wrong answer.

**How it showed.** In the simulation. A group started from [old copies](old-copies-beside-nodes-that-knew-better.md) while the coordinators were down and the mergers cut off. Two or three of its disks were then emptied. The seconds that it had sealed again never became void.

**Cause.** A jump got into the group's row only when most members reported it.

**Fix.** When a log is replaced, the row takes the jumps since its record from the member that has reported the newest seal. It also takes a lone member's jump when the record passes it. Neither makes anything void unless a witness contradicts it.

If no member is left with its disk, the wrong frames and their history stay. The same run with true disks in place of the copies leaves every remaining node with the same record and the same notes, so a fix must void good seconds in that run.

That was tried: the time from 3 s after the last known seal until the next log counted as one more jump, which any witness that saw the log go on contradicted. An independent review measured what it did with no old copy anywhere.
Three disks that were lost after five minutes without coordinators made 325 s void. So did three that were lost just as the leading coordinator restarted, if the members came back five minutes later.
Void seconds are `incomplete` for good in the history of every query, wherever its area is, although their bins were right. Those faults are only some of the ones that the wrong answer needs, and so are the more likely. It was undone.
It also missed [three other forms](old-copies-beside-nodes-that-knew-better.md). Nothing is left to try.

**Cost.** A stolen member can name false jumps when the others are down or the log is replaced, but only of seconds since the record.

**Test.** `TestSilentMergersShowOldCopiesOfWhichOnlyOneMemberIsLeft`, `TestNothingIsVoidIfALostLogWasSeenToItsEnd` and `TestNothingIsVoidIfALostLogWasSeenOnlyByItsWitnesses` in internal/lab/sim.
`TestSilentMergersShowOldCopiesWhoseLogIsLostBeforeTheCoordinatorsReturn` there was expected to fail.

**Now a limit.** Nodes now wait for a coordinator, and a close from disks asks the record and the mergers. Unmarked old copies of which none of those knows better are outside the [fault model](../../docs/guarantees.md#the-fault-model). [What became of the earlier tests](../ported-tests.md).
