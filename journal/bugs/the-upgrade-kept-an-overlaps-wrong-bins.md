# The upgrade kept the bins that lacked an overlapping cluster's readings

**Found by** the author of [reading through](../adopting-history.md#copying-failed-and-0100-reads-through), and mended after an independent test of moves.

**It showed** if senders moved gradually between two clusters of 0.9.0. The new one kept its own bins and archive of that time, and answered `ok` with 99 of 156 saved readings. So did 0.10.0, after an upgrade or a further move.

**The cause.** 0.9.0 let a bin stand once the new cluster had the most readings, since the senders might have fed both. The upgrade left what it had copied as it was.

**The fix** (internal/upgrade/format8/sharedbins.go). Once in a cluster's life, a gateway compares its folder with each from which it has copied rows. A restore does so for a folder that never was.
A bin is masked in all groups if the other had readings in it, the totals differ, and it is not just a copy. So is the bin after the other's last, if that still had senders.
Until the masks are stored, each read of history or of the archive makes the comparison itself.

On real processes, an overlap across midnight that 0.9.0 had compacted gave ten wrong answers in four bins. The upgrade masked just those four.

**Rejected.**

- Hiding all the time in which both ran. An old cluster may run on idle for months, and the copies of a standby's time are right.
- Hiding it like a move, for good. If the senders fed both and the old cluster missed a reading, the bin is right, and only the operator knows that. An ordinary mask can be lifted.
- Going by `_overlap`, `_idle` and `_origins.json`. The first names only cells and seconds in which the new cluster had nothing, so it misses the busy ones and the other's last bin. The others say when it had no readings at all. None exists for a busy time without archives.

**It costs** one reading of both folders' days since the move, and the right bins within an hour between two wrong ones.

## Without the old folder

If that is gone or unreadable, nothing shows which bins are short. At first they were left as they were, and the changelog told the operator to mask them. Now all that may be short are masked (gonefolder.go):

| what the new folder has | what is masked |
|---|---|
| Files in `_overlap`, which 0.9.0 wrote for each hour in which both kept an archive | Each bin of those hours, and the next, that has readings which are not that cluster's. Their notes are not used: they name only cells and seconds in which the new cluster had nothing, and had missed one wrong bin of three. |
| No such files, but a row marked `shared` that does not come straight after the copies | All from that row to the upgrade. The senders were split, and nothing says until when. |

So the first two of the rejected ways are taken after all, but only here. It costs right bins, which the operator can unmask: up to an hour after a clean move within one bin, and all the time for which an old cluster ran on idle.

On real processes of 0.9.0 the senders moved in five steps, and the old folder was removed. With archives three bins were short, and without them two. The upgrade made all five `incomplete`, with the two right ones after each move. A clean move kept every bin.
That run found a mistake: the files about the old cluster's last bins have a source of their own, and made its copies look like another cluster's.

**What no node can know.** Take two runs in which the new cluster saves the same readings. In one the senders all switch at once, and the old cluster is stopped. In the other it saves a few more: without an archive and fewer than the new one in every bin, or only after the last restore.
0.9.0 wrote the same to the new folder in both. Only the old folder differs, and it has the only copy of those readings. Once it is removed the stores are alike, byte for byte.
The first run is the move that the manual describes, and its history must open whole, so the second gets the same answers. They are exact for all readings that the store was ever given.

**Tests:** `TestOnlyTheBinsThatLackAnotherClustersReadingsAreShared`, `TestWithoutTheOldFolderEveryBinThatMayLackItsReadingsIsShared`, and `TestBinsThatLackAnEarlierClustersReadingsAreMaskedOnce` in internal/gateway/httpapi.
