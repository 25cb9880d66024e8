# Shedding outlasts a cut by 10 s

Found by [an independent check](../independent-check.md#the-last-check-of-080), seed 52103. Three of six stations were cut off for 33 s. One of them, which was offered 8,000 readings a second,
shed nearly all of them from 14 s into the cut, and a share for 8 s after it had healed. It had been healthy for the last 4 s of those, and the cores were not full.

The simulation shows the cause. A writer that cannot reach its backup notes how long its queue has waited for the log, as if the station were overloaded.
The station's limit then falls by a tenth in each round, down to 1,000 readings a second, and that limit holds for every group. Afterwards it rises by at most a fifth in each round, so 20,000 take 10 s.

**Fix.** Shedding cannot bring a backup back. So a writer reports no wait once its backup's station has sent nothing for 2 s. One that is short of cores still sends, and there shedding does help.
Ignoring every long wait for the log was rejected for that reason. The fix costs nothing.

Tests: `TestSheddingEndsWithinFiveSecondsOfACutAroundOneStation` in internal/station fails without it. `TestSheddingEndsWithinFiveSecondsOfACutBetweenStations` first showed the bug, but other changes had made it pass.
