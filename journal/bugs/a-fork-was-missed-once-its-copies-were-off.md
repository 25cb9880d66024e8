# A fork went unnoticed if the copies were switched off before the cut healed

Fixed. Wrong answer.

**How it showed.** An independent review forked a log with copies of two members' machines in the simulation, switched the copies off, and healed the cut. The third member then answered `ok` without the originals' readings. Starting the originals again did not mend that.

**Cause.** [Comparing the logs](good-seconds-were-taken-for-a-fork.md) needed the verdict of most members. With the copies off there was none, and the restarted originals found their own entries and outvoted the third.

**Fix.** Once two stations have reported, the word of any other member is enough for a fork, unless both copies are up. A verdict that there is none waits for those of them that are up.

**Cost.** A stolen third member can claim a fork when two originals that have stood still return, and a copy is down. The seconds from their views' last record until they stopped then become void. It cannot invent their reports.

**Test.** `TestTheSecondsOfAForkedLogAreIncompleteIfTheCopiesAreSwitchedOffBeforeTheCutHeals` in internal/lab/sim.
