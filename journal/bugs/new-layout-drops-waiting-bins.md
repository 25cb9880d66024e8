# A new layout threw away the bins that waited for the store

Fixed. Lost data.

**How it showed.** The store failed for longer than the retention, and a spare replaced one merger. Bins that the other merger held were lost.

**Cause.** They belonged to the engine of the old layout.

**Fix.** The recorder of a stopped engine stays until it has written its bins, even if the merger has no territory left.

**Cost.** None. All of a merger's recorders now share one limit of memory.

**Test.** `TestBinsThatWaitForTheStoreOutlastTheirLayout` in internal/merger.
