# An import did not replace an earlier one whose clock had been ahead

Fixed. Wrong answer.

**How it showed.** Found by reading, and shown in a unit test. The second import was acknowledged, and answers kept the readings of the first.

**Cause.** The copy with the greatest `imported_ms` counts, and that was one gateway's estimate of the time. Two gateways' estimates differ, and a wrong clock moves both.

**Fix.** An import is dated after every import that the store has of the same queries and period.

**Cost.** An import lists its days, and reads the footers of the files that overlap it.

**Test.** `TestALaterImportReplacesOneWhoseClockWasAhead` in internal/history.
