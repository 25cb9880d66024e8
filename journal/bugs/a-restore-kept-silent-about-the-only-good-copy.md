# A restore kept silent about the only good copy

Fixed. It could lead an operator to remove the last copy of saved readings. It was never released.

**Found by** an independent test of [the fix that caused it](a-restore-takes-a-clusters-own-bins-for-lost.md).

**It showed** when a second cluster had adopted the first one's archive, the first one's files were then damaged, and the second was restored into the first. The restore exited with 0 and named nothing as left out, though that time was `incomplete` in the first and whole in the second.

**The cause.** A cluster was taken to have its readings if it had a file of that name.
Reading the code showed a like mistake in the bins: a row that was marked as adopted passed for the heir's own if their sums were equal, even if a third cluster had recorded it.

**The fix.** The files that readers would use are verified first. Those that are damaged, or not reached by the adoption's deadline, do not count as kept. An adopted row names the cluster that recorded it.

**It costs** one reading of the cluster's own files of the time that comes back.

**Tests:** `TestAClustersOwnReadingsAreLeftOutIfItsCopyIsDamaged` and `TestABinThatAThirdClusterRecordedIsLeftOutHoweverAlike`.
