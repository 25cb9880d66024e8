# Counts of lost readings die with a station

**Open.** No count is wrong, and it ends no jam.

**Found by** an independent review of the documented limits.

**How it shows.** A station outside the area sheds readings, and dies before its next round. Their second lacks that count. Refused readings are forgotten likewise. A loss in a window's last round [may show only in the next](a-writer-takes-a-count-past-its-mark-with-it.md#what-nobody-can-know), and the two seconds past the mark after a short power cut not at all. Nor does [an outage that slow clocks hide](slow-clocks-hid-an-outage.md), if most of the centre's are slow too.

**Cause.** The counts are only in the station's memory until its next round, and no seal waits for them.

**Mended in part.** The first count of each second now leaves at once, so a second in which readings were shed is no longer fully observed when the process is killed. That costs one more message to each group in each second of an overload.

**Options.** To send every count at once would cost a flooded station a message to each group for each request, and a power cut or a cut link would still lose some. Saying `shed` only once the count is saved makes an overloaded station hold what it sheds. A seal that waits for every station delays every answer.

**Test.** `TestASecondWhoseShedCountDiesIsNotFullyObserved` passes. `TestAllThatAFarStationShedsBeforeItDiesIsCounted` is expected to fail.
