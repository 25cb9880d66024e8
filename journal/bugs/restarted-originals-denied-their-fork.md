# Restarted originals denied their own fork while the third member was down

Partly fixed. Wrong answer.

**How it showed.** An independent review forked a log with copies of two members' machines in the simulation, and switched off the copies and the third member. The originals reported, stopped and were started again. Some seconds were then `ok` without the copies' readings.

**Cause.** The originals were most of the members, and found their own entries. [The third member's word](a-fork-was-missed-once-its-copies-were-off.md) was missing.

**Fix.** If no third member is up and one of the two stations has started since the report, the log counts as one that cannot be compared. It is taken to have forked if both originals went on sealing after the coordinators fell silent. Waiting for the third member was tried first, and left the answers wrong while it was down.

What is left is a fork so brief that the originals sealed at most once more. Voiding those too would give up [good seconds](good-seconds-were-taken-for-a-fork.md) whenever originals have only stood still.

**Cost.** Good seconds become void if two originals stood still during an outage of the coordinators, the third member is down, and one of the two stations restarts between the report and the verdict.

**Test.** `TestTheSecondsOfAForkedLogAreIncompleteIfItsOriginalsRestartWhileTheThirdMemberIsDown` in internal/lab/sim. `TestTheSecondsOfABriefForkAreIncompleteIfItsOriginalsRestartWhileTheThirdMemberIsDown` there is expected to fail.
