# Counts of lost readings died with a station

**Found by** an independent review of the documented limits.

**How it showed.** A station outside the area shed or refused readings, and died before its next round. Their second lacked that count, and said nothing of it.

**Cause.** The counts are only in the station's memory until its next round, and no seal waits for them.

**Fix.** The first shed count of each second leaves at once. A station that sends a count is then [watched](stranded-senders-look-like-an-empty-road.md), as the group's own is.
If it is lost, the open seconds name it as silent. If its next reply is from another process, so do the 5 s with which readings may have been stamped. The counts are still lost, but the answer says that some may be.

**Wrong guess.** Marking those 5 s at every loss of contact. The simulation found answers marked 3 s after a cut had healed, though that station had lost nothing.

**Rejected.** To send every count at once would cost a flooded station a message to each group for each request, and a power cut would still lose some. A seal that waits for every station delays every answer.
So a loss in a window's last round [may show only in the next](a-writer-takes-a-count-past-its-mark-with-it.md#what-nobody-can-know), and a station that dies before it has sent a group anything is not missed there.

**Test.** `TestASecondWhoseShedCountDiesIsNotFullyObserved` and `TestAllThatAFarStationShedsBeforeItDiesIsCounted` in internal/station.
