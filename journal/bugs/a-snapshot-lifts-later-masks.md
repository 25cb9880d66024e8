# A snapshot of the whole cluster lifts the masks that were set after it

**Open** until a backup is restored. Wrong answer.

**Found by** an independent test of snapshots.

**How it shows.** A mask is set, and all nodes are then put back from an earlier snapshot. The store of history is not, and still has the bins that the mask hid. The gateways remove the mask from the store, and those bins count again, with no warning.

**Cause.** The gateways make the store's masks equal to the coordinators'. They cannot tell one that the coordinators have lost from one that was lifted while the store was away.

**Fixed in part.** The manual says to restore the last backup then, but a restore left out the masks in the backup's own cluster, and the bans. It now sets the masks that are lacking, and names the bans. The cost is that a mask which was lifted on purpose comes back too, with a note.

**Options.** No fix for the rest has been tried, and one is possible, since the store knows better. Each group counts the changes of its masks. A store that held that count would show that the coordinators had gone back, and a gateway could set the masks again.
History would have to wait for that comparison after each start.

**Test.** `TestAMaskThatOnlyTheStoreHasOutlastsASnapshotOfTheWholeCluster` in internal/gateway/httpapi is expected to fail. The restore has `TestItsOwnClusterGetsTheMasksThatItLacksAndIsToldOfTheBans` in internal/backup.
