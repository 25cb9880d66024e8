# A missing daily file was an empty road if the clocks went forward that day

Fixed. Wrong answer.

**How it showed.** An independent test of an office's work left out the last Sunday of March. It was `empty`, and fully observed.

**Cause.** A pause was left missing only if it lasted 24 hours.

**Fix.** 23 hours are enough.

**Cost.** None. A shorter outage of a vendor is still an empty road, as the documents say.

**Rejected.** Comparing a pause with the files' other pauses, which would be one more guess.

**Test.** `TestAMissingDayOf23HoursIsNoEmptyRoad` in internal/importer.
