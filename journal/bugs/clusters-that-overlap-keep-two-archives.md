# Clusters that overlap keep two archives

**Open.**

**Found by** an independent test of the operator's tools.

**It shows** if the new cluster's first second comes before the old one's last reading, and either the old one had later graces or both saved readings then.
The new archive has only its own for that time. The restore [counts the others, and fails](a-restore-leaves-readings-out-silently.md), and they stay in the old folder.
Even where [the overlap is adopted](a-move-drops-the-end-of-the-archive.md), a window of under 120 s from after the new cluster was started goes to its stations, and is `empty` until the retention has passed.

**The cause.** The archive takes each second from one file, and reads the cluster's own time with the cluster's own graces.

**Tests:** `TestReadingsWithLaterGracesAreAdoptedWhereTheNewClusterWasIdle` and `TestAShortWindowInAnAdoptedOverlapHasItsReadings`.
