# A frame waits for one particular backup

**Open.** It costs only time. It was called a limit for a time, as the last paragraphs say.

Raft had either follower promise a frame before the grace ended. A pair asks its one backup afterwards, and has to switch if that is slow.
Five tests were given wider limits for that. An [independent review](../checks-reviewed.md) put the old ones back beside them. In the simulation:

| case | Raft's limit | a pair |
|---|---|---|
| links of 30 ms | 563 ms | 593 ms |
| links of 20 ms, with readings up to the end of the grace (two tests) | 585 ms | 591 ms and more, but under 625 |
| a disk stalls | 30 ms more | 50 ms more, or up to 100 |
| only the link to the backup is lost, and syncs take 90 ms | 503 ms | up to 2 s |

No count or status is wrong.

**It was open.** No fix was tried. A writer that sealed without its backup's word could not know that it had not been replaced, unless a lease were timed by clocks. So the round trip stays.

Tests: `TestFramesDoNotWaitForDisksOverSlowLinks`, `TestReadingsThatComeAroundTheEndOfTheGraceDelayTheFrameByOneCommitAtMost` and `TestAFrameWaitsForASilentBackupsSwitchButNotForASilentSpare` hold the pair's figures.
`TestAFrameOverSlowLinksWaitsForNoRoundTrip`, `TestAFrameOfReadingsAroundTheEndOfTheGraceWaitsForOneCommitOnly` and `TestAFrameDoesNotWaitForASilentBackup` hold Raft's, and are expected to fail.
Two others have met Raft's limits again since a group's members are [in step](../one-poller.md#members-in-step).

**Why it was called a limit.** It is the price of pairs. The three tests of the pair's figures stay, and the three of Raft's are gone.

**Open again.** A quicker switch from a silent backup was never tried. `TestAFrameDoesNotWaitForASilentBackup` is back, and is expected to fail.
