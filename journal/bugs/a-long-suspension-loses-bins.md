# Suspended queries lose bins if one core cannot make them in time

**A limit,** which is announced. The last paragraphs have the proof.

**Found by** a review of [the hold for history](history-gives-up-bins-that-stations-had.md).

**It showed** without the archive, if both mergers had no room for a query for over `retention_s` and a quarter, or if it was deleted meanwhile. The stations had its readings, but its bins of that time stayed `incomplete`.

**The cause.** No bins were made for a suspended query, and the backlog gives up rows that do not wait for a station.

**Tried first:** making its bins like any other. But a remake builds the query's index outside the budget, which is just what the merger had no room for, and other queries' bins wait behind it.

**The first fix.** Those bins are made in a lane of their own (internal/merger/recorder/lanes.go), once they are a quarter of the retention old. It uses one core, reads one home at a time, and keeps one cell's index of each query.

**It costs** a merger with suspended queries up to one more core, an eighth more memory for remakes, and the link for their areas' readings.

**What that left.** If the lane falls behind by a quarter of the retention, frames are no longer held for it, and the bins that it does not reach in time are lost.
Holding them was tried: the hold then grows without end (`TestSuspendedQueriesWhoseBinsTakeTooLongHoldUpNoOthersAndFillNoDisk` fails), so one costly query would fill every disk in its area, and stop the saving there.
More cores for the lane would only move the line. Work that comes faster than the cores do it must be dropped or queued, and the queue is the stations' disks.

**Tests:** `TestBinsOutlastASuspensionBeyondTheRetention` and `TestAQueryThatIsNeverResumedHasItsBinsUpToItsDeletion`. `TestSuspendedQueriesWhoseBinsTakeTooLongHaveThemInTheEnd` was expected to fail.

**How it ended.** No node could keep every bin. Let the suspended queries' bins need w > 1 seconds of the cores that are free for them, for each second that passes, for a time T.
A bin can be made only from its frames, since nothing smaller answers an exact area that the merger has no room to index. So after T, the frames of at least T(1 - 1/w) seconds are either still on the stations' disks or gone without their bins.
T has no bound and the disks have one. A full disk refuses new readings, which cannot be replaced and serve every query. Taking more cores raises the line and does not remove it, since w has no bound either, and those cores belong to the live answers of others.
The archive is no exception: it is more disk, which the operator may give.

**What that does not prove,** as an independent check found: that each bin which is given up had to be. The line is drawn at the retention, and not where the disks fill, and both mergers of a pair work on the same bins.
So a suspension that ends can cost bins which the disks had room to wait for, as the one of 800 s in the test does. An independent check of clients' records then lost 1,413 of 1,800 bins beside disks with 60 GB free.

**The second fix.** Each station reports whether half of its disk or 8 GB is free, and the leader tells the mergers whether all have. While they have, no bin of a suspended query is given up for being slow, be it of areas or of segments.
The line lies well before the one at which stations shed, since giving up and releasing take minutes. A station or leader of 0.10.0 reports nothing, which counts as short.
With 72 intricate queries suspended for five minutes at 160,000 readings a second, all 4,608 bins were there within 15 minutes of the suspension's end, made on one core.
It costs the disks' spare room, and meanwhile other queries' bins that are missing and older than the retention wait behind those. `TestFramesAreHeldForSuspendedQueriesUntilADiskIsShort` and `TestFramesAreHeldForASuspendedNetworkQueryWhileTheDisksHaveRoom` show it.

Once a disk is short the loss is announced, in this order. The status warns once a missing bin is half the retention old, while turning the archive on still saves it. A bin that reaches the end of the retention is noted in the store, from which answers get the reason `suspended`.
Only then does the merger's report pass it. That report names it, and the commit that releases its frames has the audit entry. Before, an overrun lane's bins were passed at once, even those that the stations still kept.

`TestEachBinThatASuspensionCostsIsAnnouncedBeforeItsFramesAreReleased` replaces the test that demanded every bin, with the same queries and times. It demands that each bin is either there or announced. `TestBinsThatAreGivenUpGetAnAuditEntryWithTheCommitThatReleasesTheirFrames` has the coordinators' part.

On real processes, one merger of 200 MB had 81 suspended queries and a retention of 40 s. At 160,000 readings a second it warned within a minute, and gave up bins after five, with the notes, the audit entries and the reason. At 40,000 it warned, and in five minutes gave up nothing, but frames were held for all that time.
The lane counts only the seconds in which it computes, and not those in which it waits for its writes. So it errs towards holding frames.
