# Suspended queries lose bins if one core cannot make them in time

**Open,** but only for queries that are both suspended and too costly for one core.

**Found by** a review of [the hold for history](history-gives-up-bins-that-stations-had.md).

**It showed** without the archive, if both mergers had no room for a query for over `retention_s` and a quarter, or if it was deleted meanwhile. The stations had its readings, but its bins of that time stayed `incomplete`.

**The cause.** No bins were made for a suspended query, and the backlog gives up rows that do not wait for a station.

**Tried first:** making its bins like any other. But a remake builds the query's index outside the budget, which is just what the merger had no room for, and other queries' bins wait behind it.

**The fix so far.** Those bins are made in a lane of their own (internal/merger/recorder/lanes.go), once they are a quarter of the retention old. It uses one core, reads one home at a time, and keeps one cell's index of each query.

**It costs** a merger with suspended queries up to one more core, an eighth more memory for remakes, and the link for their areas' readings.

**What is left.** If the lane falls behind by a quarter of the retention, frames are no longer held for it, and the bins that it does not reach in time are lost.
Holding them was tried: the hold then grows without end (`TestSuspendedQueriesWhoseBinsTakeTooLongHoldUpNoOthersAndFillNoDisk` fails), so one costly query would fill every disk in its area, and stop the saving there.
More cores for the lane would only move the line. Work that comes faster than the cores do it must be dropped or queued, and the queue is the stations' disks.

**Tests:** `TestBinsOutlastASuspensionBeyondTheRetention` and `TestAQueryThatIsNeverResumedHasItsBinsUpToItsDeletion`. `TestSuspendedQueriesWhoseBinsTakeTooLongHaveThemInTheEnd` is expected to fail.
