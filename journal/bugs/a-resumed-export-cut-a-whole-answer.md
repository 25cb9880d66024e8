# `export --resume` deleted a complete answer

Fixed. Lost data.

**Found by** an independent test of the clients and connectors.

**How it showed.** A file's last answer was the first since its query got fewer percentiles. After `--resume`, a gap stood in its place.

**Cause.** An answer with fewer rows than the one before was taken for torn, and cut off before it was known whether it could be fetched again.

**Fix.** No whole row is ever cut. The doubtful answer is fetched again, and only the rows that the file lacks are added.

**Cost.** An answer that a power cut has torn stays short if the gateways no longer have it.

**Rejected.** A column with each answer's number of rows changes the format, and does not help older files.

**Test.** `TestALastAnswerWithFewerRowsStaysIfItCannotBeFetchedAgain` in internal/gateway/export.
