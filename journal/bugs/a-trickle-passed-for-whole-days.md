# A trickle of old rows made weeks of empty roads

Fixed. Wrong answer, from an earlier fix; in no release.

**How it showed.** An independent test of the fixes to imports and memory imported a month with one row an hour for the 20 days before it. Those days were fully observed, and nearly empty.

**Cause.** All strays together had to be few beside the rows of one day.

**Fix.** They must be few beside all rows, and those of each day few beside the busiest day.

**Cost.** Weeks of a very small trial before a large fleet are strays again, unless `--covers` is given.

**Rejected.** Going by all rows alone, which [drops ordinary days](ordinary-days-dropped-as-strays.md).

**Test.** `TestATrickleOfManyDaysBesideALongFileCoversNothing` in internal/importer.
