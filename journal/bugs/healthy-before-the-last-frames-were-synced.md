# An emptied station was healthy before its last frames and its digests were on its disk

Fixed. Lost data.

**How it showed.** An independent test of the pair protocol emptied a station, waited for every `/healthz`, killed all stations and emptied another. One to three seconds were lost in half of the tries.
With two emptied before the kill, no member had the digests any more. From then on an empty station copied nothing and said 200, and two more new disks lost every older frame.

**Cause.** Health waited for one comparison of frames with each member. That left out the newest 3 s, and frames that the member had yet to make from its log. It synced frames, but not digests.
And health, the status's copies and a drain each had a rule of their own.

**Fix.** internal/station/durable.go now decides all three.

- When an epoch is closed, each station makes its last frames and syncs frames and digests. Its comparisons say which epochs it has finished so.
- A comparison counts only if the peer has finished every closed epoch. It is begun again when an epoch closes that named an earlier process of the station.
- A log is cut only for frames whose digests are synced too.
- A station also waits for the close of a fenced epoch. The row excuses it if that waits for a node that is away or a log that is lost.
- If every member has lost the digests, as folders of 0.8.0 may have, a frame is taken when both others offer the same.

To stay unhealthy while any epoch is in doubt was rejected: after two lost disks that lasts for the retention. So was one member's word for a frame, since it may be stolen.

**Cost.** Two or three syncs at each station for each epoch that closes, and a few bytes in each message of digests. [Times and traffic](old-disks-in-turn-forget-what-was-saved.md).

**Test.** `TestHealthyStationsSurviveAPowerCutWithALostDiskInEachGroup` in internal/lab/sim strikes at the first moment at which all are healthy. Two mutants take out the fixes, and it must find both.
`TestAStationIsNotHealthyWhileTheCloseAfterAPowerCutIsUnderWay` and `TestFramesWhoseDigestsAreLostEverywhereAreStillServedAndBlockNoStation` in internal/station.
