# The hourly tidying removed imported rows that were in use

**Found by** an independent test of imports.

**How it showed.** Some hours after a file of 200,000 readings, an import of the next five minutes failed with "no such file or directory".

**Cause.** The sweep kept the notes that hold a part's fingerprints, but not those that hold only its rows. Small imports have both in one note.

**Fix.** It keeps both. Rows that are gone already cannot be brought back, but their bin keeps its readings in the files. The hour's other bins are written, and the import then fails with the time that must be imported again.

**Tests.** `TestTheRowsOfImportsOutlastTheirCompaction`, `TestABinWhoseRowsAreLostKeepsItsReadingsAndHoldsUpNoOther`.
