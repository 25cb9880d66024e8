# An import said that it had stored readings which no answer used

Fixed. Wrong answer.

**How it showed.** An independent test of an office's work imported into bins that had been backfilled, or adopted by `restore`. The command succeeded, and history stayed empty.

**Cause.** The store was asked for recorded bins only from the query's first bin on.

**Fix.** It is asked about all of them, so the command reports those readings and fails.

**Cost.** Each batch reads the keys of its day's files.

**Rejected.** Asking only about the bins that are older than the retention, which missed a recent backfill. Letting the import win, since a recorded bin is never replaced.

**Test.** `TestBinsThatWereRecordedForATimeBeforeTheQueryAreNotCalledImported` in internal/importer.
