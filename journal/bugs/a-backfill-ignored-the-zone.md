# `--backfill` ignored the time zone

Fixed.

**How it showed.** An independent test of an office's work set `GRIDLINE_TZ`. History from the date of the backfill was then incomplete.

**Cause.** `query add` read the date in the machine's zone, and the Python package in UTC.

**Fix.** `query add` has `--tz`, and `add_query` and `add_queries` have `tz`.

**Test.** `TestABackfillBeginsInTheGivenZoneAndIsRestoredWithoutAnArchive`, `test_a_backfill_begins_in_the_given_zone`.
