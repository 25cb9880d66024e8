# An export could not be resumed once one of its queries was deleted

Fixed. Other.

**Found by** an independent test of the clients and connectors.

**How it showed.** `export a b --resume` went on when b was deleted, but after a restart the same command was refused, so a's windows ran out.

**Cause.** The check for misspelt ids ran before the file was read.

**Fix.** An id of which the file has rows is not checked.

**Cost.** None.

**Test.** `TestAnExportIsResumedThoughOneOfItsQueriesIsDeleted` in cmd/gridline.
