# A lost file of the archive was not written again, though stations still had its frames

**Found by** a review of the published limits.

**How it showed.** After the store was emptied, history got its last hour back, and the archive did not. Nothing was reported.

**Cause.** Mergers never looked behind the second up to which all was archived.

**Fix.** Every five minutes, or a quarter of `retention_s`, the first merger of a pair lists what is within the retention. It logs any gaps, and writes them again. Those pieces hold nothing up.

**Rejected.** Doing so in the gateways' tidying, which comes only once in a default retention.

**Cost.** About 300 listings a day for each station.

**Left.** [Damaged and older files](a-damaged-archive-file-is-not-written-again.md).

**Test.** `TestFilesThatTheStoreLosesAreWrittenAgainWhileStationsHaveTheirFrames`.
