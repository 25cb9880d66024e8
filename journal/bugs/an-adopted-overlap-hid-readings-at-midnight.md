# An adopted overlap hid the new cluster's readings at midnight

**Found by** an independent test of the fixes to history and the archive.

**It showed** when an old cluster ran on, idle, over midnight in UTC, and the new one had a later grace and no reading in the day's first seconds. After the restore, its own last 10 s of the day before went from 420 readings to `incomplete`.

**The cause.** [An overlap is adopted](a-move-drops-the-end-of-the-archive.md) from each midnight on, in place of the new cluster's files of seconds without readings. But files go by due seconds, so these held the delayed readings of the day before. Compaction would then have removed them.

**The fix.** With later graces, an overlap goes on past midnight only if it was adopted up to there.

**It costs** the later days of such an overlap, which are counted as left out.

**Test:** `TestAnOverlapDoesNotReplaceWhatTheDayBeforeHadDueInIt`.
