# Counts of lost readings die with a station

**Open.** No count is wrong, and it ends no jam.

**Found by** an independent review of the documented limits.

**How it shows.** A station outside the area sheds readings, and dies before its next round. Their second is fully observed. Refused readings are forgotten likewise. A loss in a window's last round [may show only in the next](a-writer-takes-a-count-past-its-mark-with-it.md#what-nobody-can-know), and the two seconds past the mark after a short power cut not at all. Nor does [an outage that slow clocks hide](slow-clocks-hid-an-outage.md), if most of the centre's are slow too.

**Cause.** The counts are only in the station's memory until its next round, and no seal waits for them.

**Options.** Saying `shed` only once the count is saved makes an overloaded station hold what it sheds. A seal that waits for every station delays every answer.

**Test.** `TestASecondWhoseShedCountDiesIsNotFullyObserved` shows the first case.
