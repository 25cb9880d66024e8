# `export --resume` skipped the windows of a query that had no row yet

Fixed. Lost data.

**Found by** an independent test of the clients and connectors.

**How it showed.** An export was restarted before the first answer of a query that waits 40 s for a later grace. That query's first 20 windows had neither a row nor a gap.

**Cause.** Such a query began at the end of the file's first window, but its own windows end earlier by its wait. A file with no rows at all began at the present.

**Fix.** It begins with the windows that were due then, as after an event id (`WatchOptions.DueAfterMS`). A file with no rows begins 10 s before it was last written.

**Cost.** Such a query may get a few rows from before the first run's start.

**Test.** `TestAResumedExportStartsAQueryWithoutRowsWhereItsWindowsWereDue` in cmd/gridline.
