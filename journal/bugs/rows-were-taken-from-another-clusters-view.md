# The coordinators could take rows back from the saved view of another cluster

Fixed. Lost data.

**How it showed.** In an independent review, by reading, and then in a node's heartbeats. A folder of another cluster whose owner file was damaged or removed named no cluster, and was admitted. Its saved view had a revision that the store did not know, so it passed for one with lost changes.
Its groups' rows would have been merged in. A gateway's queries and rules would have replaced those of the cluster's first term, and that term's tokens would have been revoked.

**Cause.** Only the owner file gave a heartbeat its cluster, although the saved view names one too. And all clusters' first terms begin at the same revision.

**Fix.** Without an owner file, a node names the cluster of its saved view, and is refused by any other.

**Cost.** Removing the owner file no longer moves a folder to another cluster. Empty it.

**Test.** `TestEveryHeartbeatNamesTheSavedViewAndItsCluster` in internal/platform/node.

**Since.** In [0.8.0](../three-or-five.md) no station gives a row back to the coordinators, and the tests of that are gone.
