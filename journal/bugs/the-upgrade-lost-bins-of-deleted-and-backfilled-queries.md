# The upgrade from 0.9.0 lost bins of queries that had just been deleted or backfilled

Fixed. Lost data.

**Found by** an independent test of the operator's tools.

**How it showed.** With a grace of twelve bins, a query that 0.9.0 deleted 40 s before its stop kept 6 of 18 bins, and one that it had backfilled kept none of 13.

**Cause.** Old rows' links are shortened to a row for each bin from some second on. That was the hold of history, which 0.9.0 commits only every quarter of the retention. Nobody writes the rows in between for such queries.

**Fix.** It is the second after the newest that 0.9.0 is known to have sealed. The first second of the first new epoch would be exact, but is not known when the first gateway may read or compact, and a wrong guess in either direction loses readings.

**Cost.** None. A cluster that 0.10.0 has upgraded keeps the second that it stored.

**Test.** `TestLinksAreShortenedOnlyFromWhereTheOldReleaseStopped`.
