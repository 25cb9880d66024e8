# The manual's SQL counts some readings twice, and masked ones

**Found by** a review of the documents' caveats.

**It showed** in DuckDB, with the query of docs/history.md. If a bin's first row was missed and the bin then imported, its recorded additions counted on top of the import. Masked bins counted too.

**The cause.** The query dropped only repeats of the same row, and no test ran it.

**The fix.** It takes additions only beside a recorded first row, and applies the masks that the store lists. Programs that read the files must still do that themselves.

**Rejected:** files without repeats or masked bins. Two mergers write without agreeing, and a mask must delete nothing.

**Test:** `TestTheManualsSQLCountsEachReadingOfHistoryOnce`.
