# A seal costs a round trip

Found by porting the Raft station's tests to the pair. Raft had its followers promise a frame before the grace ended, and a pair asks its backup afterwards.
So over links of 30 ms a frame takes 593 ms in place of at most 563. Over links of 20 ms, with readings that come at the last moment, it takes 602 ms in place of at most 585.

Tests: `TestFramesDoNotWaitForDisksOverSlowLinks`, `TestReadingsReceivedAnywhereAreSavedOnceAndDeliveredJustAfterTheGrace`, `TestReadingsThatComeAroundTheEndOfTheGraceDelayTheFrameByOneCommitAtMost`.
