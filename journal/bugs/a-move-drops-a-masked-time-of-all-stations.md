# A move drops a masked time of all stations

**Found by** an independent test of the operator's tools.

**It showed** after one group was masked for 10 s, and the cluster was moved. The new archive lacked those seconds of every station, and the restore had said nothing.

**The cause.** The store had masks without their groups, and adoption cut them out of all files. So they could not be undone either.

**The fix.** Masks are stored with their groups. Adoption first sets them in the new cluster, and then copies everything. It cuts out only what it cannot mask, counts that, and fails the restore.

**It costs** the new cluster's mergers a fresh count of their windows for each mask. A restore that is repeated sets a mask again that has been undone since.

**Tests:** `TestAnAdoptedMaskHidesOnlyItsGroupAndCanBeUndone` and `TestWhatAStoredMaskWithoutAGroupHidesIsLeftOutAndCounted`.
