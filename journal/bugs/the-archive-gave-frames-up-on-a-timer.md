# The archive gave up frames that only waited for their epoch's close

**Found by** an independent test of later graces.

**How it showed.** The whole cluster was stopped for longer than the retention, and came back without one merger. The closes waited for that merger. After 26 s the other one recorded
the frames as missing, and three steps of four, with 2,120 saved readings, were `incomplete` for good.

**Cause.** Twenty seconds of empty replies passed for proof of a loss. But a station also replies so while a second is in doubt, and while it has yet to make a later frame.
After a long stop the retention has passed already, so it protected nothing.

**Fix.** A frame is given up only if no stopped epoch can still settle a second from its own to its due second, and no station replies `NotYet`. A station does so while it has all that the frame is made of.
The 20 s remain only as slack on top of that.

An epoch that can never be closed must not hold the archive for ever, since every station keeps its frames meanwhile, and the epoch is forgotten only behind the archive. So the leader marks an epoch `Lost`
once all its stations have testified, or were forgotten, and the evidence still allows no close.

**Rejected.** A longer timer: `--replace-after` and failovers can outlast any. Counting a station that says "not yet" as unheard: the status would tell the operator to forget it.

**Cost.** A field in `FetchReply`, and one in an epoch's row. Stations keep their frames for as long as a close takes.

**Tests.** `TestTheArchiveWaitsForAnEpochUntilItIsClosedOrLost`, `TestTheArchiveWaitsForAFrameThatAStationIsGoingToMake`, `TestAStationSaysNotYetOnlyOfALaterFrameThatItCanMake`, `TestAnEpochIsLostOnlyOnceAllTheEvidenceIsIn`.
