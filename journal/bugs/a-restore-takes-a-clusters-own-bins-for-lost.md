# A restore takes a cluster's own history for another's, and says that it is left out

**Open.** Misleading output. Nothing is lost.

**Found by** an independent test of the operator's tools.

**It shows** when senders move from one cluster to a second and back, with a restore each way. The second restore exits with 1, and says that the second cluster has the only copy of bins and readings that it had adopted from the first.

**The cause.** An adopted bin or file does not say where it came from, so it is [an overlap](clusters-that-overlap-keep-two-archives.md) like any other.

**Not tried.** To pass over all from before the second cluster began would also hide what it has imported, or adopted from a third. Each adopted row and file would have to name its cluster, also through compaction.

**Test:** `TestAClustersOwnBinsAreNotCalledLeftOutWhenTheyComeBack` in internal/history is expected to fail.
