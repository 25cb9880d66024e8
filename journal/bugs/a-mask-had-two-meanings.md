# A mask had two meanings

Fixed. A wrong answer after a theft, and needless `incomplete` rows.

**Found by** an independent test of road networks, and a review of the design.

**How it showed.**

- 200 false readings were dated back 40 s, and arrived in seconds that were then masked. Live answers left them out. The history of a corridor and of a segment, and the archive, still said `ok`, with a p90 of 60 m/s where traffic drove at 12.
- In a data centre, a mask of group 1 made a street in shard 1 `incomplete`, although group 2 had that shard. A corridor round it stayed `ok`.
- By reading: a gateway believed a merger that had not heard of a mask about a window that waited into the masked seconds.

**Cause.** The rule was written four times. Mergers went by the second of arrival, and history and the archive by the reading's own. Networks and the archive also took the group that is named after a shard for its home at all times.

**Fix.** A mask hides the readings that arrived at its group in its seconds. `Block.Masked` applies that for networks and the archive. History leaves out a bin if any of its rows arrived in a masked second, and the gateway counts a query's wait.
The seconds of a move between clusters, which were kept with the masks, still go by the readings' own. `ban` now advises the theft less `retention_s` and `late_s`, which is how long frames are kept.

**Cost.** A mask makes up to `late_s` more of history and the archive `incomplete`, before its first second. That holds for the masks that exist already. History's bins do not say which groups they needed, so there [a mask still hides every group's](a-mask-hides-every-groups-history.md).

**Test.** `TestAMaskHidesWhatArrivedAtItsGroupInItsSecondsAndNothingElse` in internal/model/past, `TestAMaskHidesTheLateReadingsThatArrivedInItsSeconds` in internal/history, `TestALostFileOrAMaskMakesJustTheStepsIncompleteWhoseReadingsItMayHide` in history/ask,
and `TestAMergerThatHasNotHeardOfAMaskIsNotBelievedAboutTheLateReadingsOfItsSeconds` in internal/gateway.
