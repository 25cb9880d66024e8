# A query that is suspended beyond the retention loses those bins

**Open.**

**Found by** a review of [the hold for history](history-gives-up-bins-that-stations-had.md).

**It shows** without the archive, if both mergers have no room for a query for over `retention_s` and a quarter. The stations had its readings, but its bins of that time stay `incomplete`. A query that is resumed now and then gets its bins made in those moments.

**The cause.** No bins are made for a suspended query, and the backlog gives up rows that do not wait for a station.

**Tried:** making its bins all the same. The test then passes. But a remake builds the query's index and clips its readings outside the budget, which is just what the merger had no room for, and other queries' bins wait behind it.

**Rejected:** holding the frames, as for a station that is away. A query that never fits would fill every disk in its area, and stop the saving there.

**Test:** `TestBinsOutlastASuspensionBeyondTheRetention`.
