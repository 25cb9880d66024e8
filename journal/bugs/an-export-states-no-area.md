# An export's rows state no area

Fixed. Other.

**Found by** the author of [the same fix for streams of columns](columns-stated-no-area.md).

**How it showed.** CSV and Parquet files named the query alone. If that was made again with another area, no row said which area it was of.

**Cause.** The table had no such column.

**Fix.** Six columns at the end: `generation`, `area_digest` and the four sides of the area's box. A file of an earlier version gets them when it is resumed, with nulls in its old rows.

**Cost.** About 80 bytes more in each row of CSV.

**Test.** `TestARowStatesItsArea`.
