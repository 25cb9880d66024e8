# A backfill was not made again after the store was put back from a backup

**Fixed.** Other broken promise.

**How it showed.** An independent test of the operator's tools put the store back. The bins of a backfill made since the backup stayed `incomplete`, though the archive had their readings.

**Cause.** A gateway kept its progress in memory, and wrote it to the store with the next backfill.

**Fix.** It compares its progress with the store's notes every 30 s and before it writes one, and goes back to what they say.

**Test.** `TestABackfillIsMadeAgainInAStoreThatHasGoneBack` in internal/history/ask.

**Cost.** One reading of the notes for each round, and every 30 s while any query has a backfill.
