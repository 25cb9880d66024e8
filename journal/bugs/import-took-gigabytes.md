# An import for many districts took several times its 1 GB

Fixed.

**How it showed.** An independent test of limits and stress imported two days for 2,000 large districts, on twelve cores. The command passed 2.5 GB.

**Cause.** A query's bin was counted like one reading of 32 bytes.

**Fix.** It is weighed by the speeds that it can have, in the size of a batch and in how many are under way.

**Cost.** Imports for thousands of exact queries go in smaller batches, and fewer at once.

**Rejected.** Fewer batches at once for every import, which would slow the common ones.

**Test.** `TestABatchHasFewerBinsIfItsQueriesKeepManySpeeds` in internal/importer.
