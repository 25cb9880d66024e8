# `--covers` could not repair a segment's bin that had lost its late readings

Fixed. A broken promise.

**Found by** an independent test of history and imports.

**How it showed.** Files of history were lost after the retention, and all readings were imported with `--covers`. The corridors became whole, and 18 of 60 answers of segments stayed `incomplete`.

**Cause.** A segment's recorded bin was described to the import as one empty row, so it never seemed to lack an addition. And a file of segments could not say that it replaces a recorded bin.

**Fix.** The same rule now judges both kinds, from the rows and counts that the files have. A file's header lists the batches that replace.

**Cost.** The header has a new field, which 0.10.0 passes over. An independent test of the fix saw an old gateway answer such a bin as `incomplete`, and its compaction would undo the repair. So the repair waits for the cluster's version to be raised. An import with `--covers` reads the recorded files of its time.

**Tests.** `TestAWholeImportRepairsASegmentsBinThatHasLostItsLateReadings` and `TestNoImportReplacesARecordedSegmentWhileACompactorWouldUndoThat` in internal/importer.
