# An old cluster that ran on emptied the new one's history

**Found by** an independent test of the fixes to history and the archive.

**It showed** when senders moved to a new cluster while the old one still ran, and the backup was restored after that. The restore ended with status 0, and history called the time since the move `empty`, with `observed` 1. The new cluster had saved 500 readings in each of those bins. 0.8.0 did the same.

**The cause.** A query adopted every bin from before it was registered, also from the new cluster's own time.

**The fix.** Bins follow the archive's rule: of each day they are adopted as far as the new cluster is known to have no reading. The rest is `incomplete`, and is counted as left out if it has readings.

**It costs** a few questions for each day of an overlap, and a wait for the first grace. With later graces, such bins are adopted only by a restore after the last one. A cluster without an archive adopts no overlap that is older than its retention, and a restore that is repeated then reports one as left out. If it was idle, start a fresh one and restore there.

**Rejected:** leaving out only the empty bins. While senders move, each cluster has a part of a bin.

**Test:** `TestNoBinIsAdoptedOfATimeInWhichTheNewClusterSavedReadings`.
