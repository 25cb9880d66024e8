# An export's rows state no area

**Open.** Other.

**Found by** the author of [the same fix for streams of columns](columns-stated-no-area.md).

**How it showed.** CSV and Parquet files name the query alone. If that is made again with another area, no row says which area it is of.

**Cause.** The table has no such column. No fix has been tried.

**Test.** `TestARowStatesItsArea`, which is expected to fail.
