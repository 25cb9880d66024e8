# After a long upgrade, no hold covered the last bin

**Found by** the developer of [the fix for such upgrades](a-long-upgrade-lost-the-last-bin.md), by reading. An independent test showed it on real processes, also from 0.8.0.

**It showed** if the upgrade's stop outlasted the retention, and the store of history or the mergers were then away for most of another. The stations dropped the frames of the bin that was open at the stop, and history never got it.

Only the case of the mergers was seen on processes. With and without this fix, some bins inside so long a stop, which have no readings, were still `incomplete` a minute later. That is not traced.

**The cause.** The versions up to 0.8.0 recorded no hold for history. The first one came from a merger and began with the retention, and a hold never moves back.

**The fix.** After a stop of over a quarter of the retention, the coordinators set the first hold themselves, a retention before the stop. They know that from the last ceilings, or from the Raft logs of the first group that can save again.
A merger that had begun at the present goes back to it, and until then its reports do not count.

**An option that was dropped.** A first hold at the cluster's start would have mergers try every bin that old history lacks, for a quarter of the retention each, while all frames are held.

**The cost.** A merger's report has one more field. [A shorter stop](no-hold-until-a-merger-has-reported.md) still waits for a merger.

**Tests:** `TestTheFirstHoldAfterALongStopCoversTheLastBin`, `TestTheFirstHoldAfterALongUpgradeCoversTheLastBin`, `TestTheStopIsKnownOnceAGroupCanSaveAgain`.
