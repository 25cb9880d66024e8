# A log that had sealed nothing yet granted its slots for a whole grace ahead

Fixed. Wrong answer.

**How it showed.** In an independent review's test, with a grace of a minute or two. A log is replaced within its first grace, while it is cut off with a destination.
That went on saving until the grace was over, long after a new log that did not wait for it had begun. No release had this.

**Cause.** A [grant](a-forgotten-transfer-is-not-waited-for.md) goes by the time of the last seal. A new ledger counts the second before its first as sealed, although that second's grace has only begun.

**Fix.** Until its first seal, a log grants by its leader's clock, and only while it has a lease itself.

**Cost.** None.

**Test.** `TestAYoungLogWithALongGraceGrantsNoFurtherAheadThanAnyOther` in internal/station.
