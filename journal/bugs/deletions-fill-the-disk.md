# Making and deleting a query filled the disk, and the stations stopped

Fixed. Crash.

**How it showed.** About 250 deletions of a large query left 193 MB in the store of history, which by default is beside the nodes' folders. On a small disk all stations died.

**Cause.** The record of a deleted query held its whole area, which nobody reads, for 400 days. A token's daily quota slows that, but is a rate, and each token has its own.

**Fix.** The record has no coordinates. While the folder has less than a tenth of its disk free, and less than 1 GiB, no token but the root may import, or register a query that keeps history.

**Cost.** On such a disk those requests get 429. A deleted query's record in the store no longer has its coordinates.

**Test.** `TestTheRecordOfADeletedQueryIsSmall` and `TestNoTokenAddsToAStoreWhoseDiskIsNearlyFull` in internal/gateway/httpapi.
