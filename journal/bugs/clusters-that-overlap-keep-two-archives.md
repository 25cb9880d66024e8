# Clusters that overlap keep two archives

**Found by** an independent test of the operator's tools.

**It showed** if the new cluster's first second came before the old one's last reading, and the old one had later graces. The new archive had only its own for that time.
Even where [the overlap was adopted](a-move-drops-the-end-of-the-archive.md), a window of under 120 s went to the new stations, and was `empty` until the retention had passed.

**The cause.** The archive takes each due second from one file, and reads the cluster's own time with the cluster's own graces. Gateways did not know of an adopted overlap.

**The fix.** The overlap's readings are written anew as if they had come on time, and so are those of the last grace before it. What the new cluster had due in those seconds is carried over.
Seconds whose graces the old one has not archived are `incomplete`, until a later restore replaces them. The view says up to when an overlap is adopted, and questions about that time go to the archive.

**Rejected:** copying the files as they are, which loses the late readings that were due after the move; and a second layer of files, which every reader and the manual's SQL would have to know.

**It costs** decoding and encoding the overlap, one large file at a time. Its rows have a `delay_s` of 0.

**A limit remains** where both clusters saved readings at the same time. Take a reading in each archive with the same second, place and speed. In one run a sender gave one reading to both clusters, and in another two vehicles gave one each.
The archive has no ids, by promise, so the stores are alike, and no count is right for both. The new cluster then answers with its own, and the restore counts the old one's and fails. [Other seconds and places](an-overlap-can-pass-for-empty.md) are `incomplete`.

**Tests:** `TestAMoveKeepsEachReadingOfBothClustersOnce` and `TestAShortWindowInAnAdoptedOverlapHasItsReadings`; of the limit, `TestAnOverlapIsAdoptedUpToTheNewClustersFirstReading`.

**Since 0.10.0** [overlaps are refused](../adopting-history.md#copying-failed-and-0100-reads-through), or are `incomplete` up to the time that the operator states. Those tests went with the copying.
