# Parts of an overlap of two clusters passed for empty

**Found by** the author of [the fix for overlaps](clusters-that-overlap-keep-two-archives.md), and a review of it.

**It showed** as `empty`, where only the old cluster had readings: in a pause of the new cluster that was shorter than a bin, in a district whose senders moved later than others, and in an expired day into which one of the new cluster's pieces landed.

**The cause.** The new cluster's own files say that it observed those seconds, and nothing recorded that another cluster had the traffic.

**The fix.** Before it copies anything, a restore records in `_overlap` each cell and second in which only the old cluster had readings. Those count as missing unless an adopted file has them. The records do not expire, and a later move takes them along.
In history, a bin that a query has recorded whole and empty is replaced by the old cluster's, whether or not the rest of the city was idle. If that one is masked or unfinished, a row that awaits an addition for ever makes the bin `incomplete`.

**A wrong turn.** At first all readers saw the records, and the search for idle time then took them for readings.

**Rejected:** adopting by cell and second. It would rewrite every file of the overlap with both clusters' rows, and could do so only after the new cluster's last grace.

**It costs** one more listing for each question to the archive. A restore decodes both clusters' files of the overlap once for each grace. Where the new cluster has not archived a second yet, it counts as having no reading until the restore is repeated.

**What remains** is [the limit](clusters-that-overlap-keep-two-archives.md) of readings that both clusters have of one cell and second, and in history [the bin of the move](the-bin-of-a-move-lacks-the-old-readings.md).

**Tests:** `TestAShortPauseOfTheNewClusterIsNotEmptyIfTheOldOneHadReadings`, `TestALatePieceDoesNotMakeAnExpiredOverlapEmpty`, `TestADistrictThatMovesLaterIsNotEmptyAndAThirdClusterKnowsThat` and `TestWholeBinsAreAdoptedInPlaceOfThoseThatAnIdleClusterHasRecorded`.
