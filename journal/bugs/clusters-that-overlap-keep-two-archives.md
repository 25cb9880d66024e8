# Clusters that overlap keep two archives

**Open.**

**Found by** an independent test of the operator's tools.

**It shows** if the new cluster's first second comes before the old one's last reading. A first grace of a minute is enough for that, since the cluster then begins a minute before it starts.
The new archive answers `empty` for that time. The restore [counts the readings, and fails](a-restore-leaves-readings-out-silently.md), and they stay in the old folder.

**The cause.** The archive takes each second from one file, and the new cluster has its own.

**Considered, but not built:** ranking the old file above one without readings. At the restore the new cluster may not have archived that time yet. And with later graces, an empty file does not show that its seconds have no readings.

**Test:** `TestReadingsOfATimeInWhichTheNewClusterWasIdleAreAdopted`.
