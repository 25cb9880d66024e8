# A query that the mergers heard of late never got its first bins

Fixed. Lost data.

**How it showed.** The mergers ran for 100 s from saved views that lacked an acknowledged query. Its first bins stayed `incomplete`, though the stations had the readings, and no alert fired.

**Cause.** The check of the store had moved on without the query, and looked back only one bin.

**Fix.** The first check that covers a query begins with that query's first bin.

**Cost.** None.

**Test.** `TestAQueryThatAMergerHearsOfLateGetsItsFirstBins` in internal/merger.
