# With the store's mount lost, bins and acknowledged imports went to the bare mount point

Fixed. Lost data.

**How it showed.** No status reported anything. When the mount returned, it hid what had been written.

**Cause.** An absent folder was taken for an empty store, and made anew.

**Fix.** A node that is given a folder leaves a mark in it, and notes that on its own disk. Without the mark the store fails: bins wait, imports and reads get 503, and the status says why.

**Cost.** A given folder that was emptied on purpose is used again only when each node's note has been removed. Each call looks for the mark twice. A node that has never seen the store cannot tell: if it first starts without the mount it writes to the mount point, and reports that when the mount returns. The default folder is not marked.

**Test.** `TestALostMountIsAFailureAndNotAnEmptyStore` in internal/history/store.
