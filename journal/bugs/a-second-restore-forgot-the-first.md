# A query that was restored twice lost bins from before the first restore

Fixed. Lost data.

**Found by** an independent test of the fixes to history, which deleted and restored queries at random.

**How it showed.** A query was deleted and restored, and within `late_s` deleted and restored again. Bins from before the first restore stayed `incomplete`, with no notice, although the stations had their readings.

**Cause.** A restored query records from the creation of the deleted one. But that one had itself been created by a restore, and recorded from earlier. Nobody then owed the earlier bins their late readings.

**Fix.** The time is taken from the deleted query's stored row, which has since when it recorded.

**Cost.** A restore reads those rows once more.

**Test.** `TestAQueryThatIsRestoredTwiceRecordsFromItsFirstCreation`.
