# While the archive was behind, its oldest minute was neither repaired nor handed off

Fixed. Lost data.

**How it showed.** Independent tests of the archive and of the operator's tools took the store away for longer than the retention, and meanwhile emptied or drained a group's stations in turn. Up to a minute was then archived as missing.

**Cause.** Comparisons leave out the oldest 60 s, and the fetching of digests 30 s, as about to expire. Frames that are held for the archive do not expire, and the oldest are the next that it needs.

**Fix.** `Store.Wanted` adds a margin only up to the first second that is not archived, and both go by it. To keep two more minutes of frames would also have worked, but not for those that are held already. It costs nothing.

**Test.** `TestHealthyStationsSurviveThatWhileTheArchiveIsBehind` in internal/lab/sim, which must find a mutant without the fix.
