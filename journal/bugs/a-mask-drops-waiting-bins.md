# A mask throws away the bins that wait for the store

**Found by** an independent test of the store.

**It showed** when the store was away for longer than the retention, and any second was masked meanwhile. Five of the outage's twelve bins were missing for good.

**The cause.** A change of masks stopped the mergers' engines without draining their recorders, as a change of layout or graces does.

**The fix** retires them in the same way. That costs nothing, since masks are applied when bins are read.

**Test:** `TestBinsThatWaitForTheStoreOutlastAMask`.
