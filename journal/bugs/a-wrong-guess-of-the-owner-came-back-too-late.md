# While loans changed, readings that came 200 ms before the seal were late

Fixed. Readings were `late`, with no fault.

**How it showed.** An independent test of the pair protocol moved a surge round six stations. 14 to 44 of 43,200 such readings were `late`.

**Cause.** A batch that had missed the last round waited for the closing commit, 25 ms before the seal. Only then did its router learn that the slots were another group's.

**Fix.** Such a batch is committed at once if the group does not own all of it. Replying before the commit was rejected, since the loan may not be durable.

**Cost.** One more commit for each wrong guess in the end of a grace. Each further try still takes a round trip, and a sync if the batch also has the group's own readings.

**Test.** `TestAReadingThatComesBeforeTheSweepIsSavedWhileLoansChange` in internal/station.
