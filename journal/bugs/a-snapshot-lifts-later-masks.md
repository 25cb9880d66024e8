# A snapshot of the whole cluster lifts the masks that were set after it

**Open.** Wrong answer.

**Found by** an independent test of snapshots.

**How it shows.** A mask is set, and all nodes are then put back from an earlier snapshot. The store of history is not, and still has the bins that the mask hid. The gateways remove the mask from the store, and those bins count again, with no warning.

**Cause.** The gateways make the store's masks equal to the coordinators'. They cannot tell one that the coordinators have lost from one that was lifted while the store was away.

**Options.** No fix has been tried, and one is possible, since the store knows better. Each group counts the changes of its masks. A store that held that count would show that the coordinators had gone back, and a gateway could set the masks again.
History would have to wait for that comparison after each start. Until then, restore the last backup after a snapshot: it has the masks.

**Test.** `TestAMaskThatOnlyTheStoreHasOutlastsASnapshotOfTheWholeCluster` in internal/gateway/httpapi is expected to fail.
