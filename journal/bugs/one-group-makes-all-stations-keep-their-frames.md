# While the archive waits for one group, all stations keep their frames

**Open.**

**Found by** a review of the published limits.

**How it shows.** Two members of a group die together. Until they are started or forgotten, no station drops a frame and nothing is compacted, though the other groups are archived.
In the end disks are nearly full, and their stations shed new readings. Nothing saved is lost, and the status names the station.

**Cause.** The view has one second, for the whole city, before which all is archived.

**What would fix it.** Such a second for each group: the least of its own home's and of those that lend to it. Stations' expiry, repair and later frames would all have to follow it. That was not tried.

**Test.** `TestAGroupInDoubtMakesOnlyItsOwnStationsKeepTheirFrames`, which is expected to fail.
