# Originals that were started again mixed the two sides of a fork

Partly fixed. Wrong answer.

**How it showed.** An independent review [forked a log](a-copied-machine-was-taken-for-a-restart.md) in the simulation, and booted the originals with their own disks in the copies' places, beside the third member.
If they had not reported first, the fork's seconds stayed `ok` without one side's readings. Some stations stopped at an entry that they could not apply. In other runs, also after a report, the members exchanged over 50 times their usual messages, without end.

**Cause.** Only a process that was still running could report a fork. And Raft takes it for granted that committed entries agree. A leader probed again at once for ever, or, if both sides had used one term, continued the other's entries with its own.

**Fix.** A log's status has the member's last terms with readings, and its last jumps. A member that starts applies what it has committed, and compares that with the other voters'. If they contradict each other, it stays out of the log, and reports from which second they may differ.
The log is then stopped for a successor, or given up if two members say so. The seconds become void once two stations have reported, in this way or as superseded processes.

What is left is a fork of which only one station reports. The other original never returns, or boots only when the log has been dropped.
No fix exists where one station's word is all that there is. In one run it is true, and the seconds must become void. In another the station is stolen and says the same, and they must stay, with the history of every query for that time. Nobody can tell the two apart, and the seconds stay.
In the second case the other original's disk could be a second witness. That has not been tried: it would have to be replayed and compared before a dropped log is deleted, and the row keeps no terms of a log that was lost.

The third member is no second witness of the whole fork. If it restarts beside one original, it reports only the seconds since the last record that it has, and the earlier ones stay wrong.
They did become void until [that limit](good-seconds-were-taken-for-a-fork.md) was added. It was kept, since a stolen member can say all that this original does, and could then void a log's whole life with no copy anywhere.

Originals that boot while the third member is down wait for it, and then all three find the fork. The log is kept for 4 s after each such report, since the first two may be one of each side, and do not end together.
If both sides have begun a term of one number, its first seals are compared too, since an original may have applied no readings of it. One that has applied no seal of it either could still mix the two sides. That was found by reading. No seed has shown it, and no fix has been tried. `TestTwoLogsContradictEachOtherIfOneHasAppliedNoSealOfATermThatBothHaveUsed` in internal/station/replica shows that the comparison misses it, and is expected to fail. A digest of the first entry of every term might tell the sides apart.

**Cost.** A member starts Raft only after it has applied its committed entries. A status is up to about 1 kB longer, and a group's load has one more field. The 10 s before the fork become void too.
A log that has forked is given up 4 s later, and later still if the coordinators' clock is set back meanwhile.
If two originals boot at once, the next log [may need an operator](a-copied-machine-was-taken-for-a-restart.md) in a small city. [A stolen member can pose as the other side](good-seconds-were-taken-for-a-fork.md) when a peer starts.

**Test.** `TestTheSecondsOfAForkedLogAreIncompleteIfItsOriginalsRebootWithoutReporting`, `TestNoOriginalMixesTheSidesOfAForkThatHaveUsedOneTerm` and `TestTheSecondsOfAForkAreVoidIfItsOriginalsRebootTwiceWhileTheThirdMemberIsDown` in internal/lab/sim.
The second of those met its case in about one seed of 250, and no longer does in its own. `TestTwoLogsContradictEachOtherIfTheyHaveBegunOneTermWithOtherSeals` in internal/station/replica fails without that fix.
`TestTheSecondsOfAForkedLogAreIncompleteIfOnlyOneOriginalReturns` and `TestTheSecondsOfAForkAreIncompleteIfOneOriginalBootsWithTheThirdMemberAndTheOtherLater` in internal/lab/sim are expected to fail.
