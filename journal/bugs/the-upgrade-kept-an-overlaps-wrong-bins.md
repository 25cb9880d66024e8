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

**What no node can know.** Take two runs in which the new cluster saves the same readings. In one the old cluster is idle from some bin on. In the other it saves a few more, and has no archive.
0.9.0 wrote the same to the new folder in both. Only the old folder differs, of which its restore said: "Keep the folder, which has the only copy." If that was removed, or the old cluster never stored those bins, the stores are alike.
Hiding the bin in both runs would hide every bin after any move, since nothing bounds how long the old cluster ran. The changelog says so.

That proof is for an old cluster without an archive. If both had one and the old folder is gone, `_overlap` still hints at some of the bins, and is not used for that.
In one run, the archive was `incomplete` for two of the three bins that history had wrong. With the folder, all three were masked.

**Tests:** `TestOnlyTheBinsThatLackAnotherClustersReadingsAreShared`, and `TestBinsThatLackAnEarlierClustersReadingsAreMaskedOnce` in internal/gateway/httpapi.
