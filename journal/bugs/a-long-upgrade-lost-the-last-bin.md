# An upgrade from before 0.8.0 whose stop outlasted the retention lost the last bin

**Found by** an independent test of the operator's tools.

**It showed** with old programs under load, `retention_s` 60 and a stop of 100 s, even a clean one. The bin that was open at the stop stayed `incomplete` for good, for every query, and so did the first part of the stop.

**The cause.** The Raft logs were ended at the time of the new start, and the stop's seconds got empty frames, but only for the last retention. The earlier ones had no frames and were not known to be empty.
Nor was the stop a gap between epochs, which is what makes mergers look for bins beyond the retention.

**The fix.** When a group's newest log is settled, its end moves back to the last second that it or a borrower of its slots has used. The stop is then the same as any other stop of a whole cluster.
The end still begins at the present, since a copy that has not been heard may go further than the others. Those versions had no archive and no later graces, so neither has anything to lose.

**Options that were dropped.** Frames for the whole stop have no bound. A second kind of gap in the view would have needed its own case wherever empty seconds are asked for.

**The cost.** After a stop of about the retention or longer, a group that had lent slots waits with its last seconds for all members of the borrower, as that does itself.

**Tests:** `TestAnUpgradeWhoseStopOutlastsTheRetentionKeepsTheLastBin`, `TestTheStopOfAnUpgradeIsAGapBetweenEpochs`, `TestALongStopIsNotTakenForEmptyUntilABorrowersCopiesAreAllHeard`.
