# An import for many exact streets stopped at a token's limit of files

Fixed. Other, from an earlier fix; in no release.

**How it showed.** An independent test of the fixes to imports and memory imported ten hours for 5,000 exact streets with bins of a minute. It failed after 500 batches of one bin.

**Cause.** Batches were sized as if every query counted every row.

**Fix.** A query is taken to count only the rows near its bounds.

**Cost.** Bins that might be large are read once more.

**Rejected.** Judging all bins by the busiest, which bounds nothing if the traffic moves.

**Test.** `TestStreetsThatHaveFewOfTheRowsShareABatch` in internal/importer.
