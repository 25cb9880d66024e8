# While the archive waits for one group, all stations keep their frames

**Found by** a review of the published limits.

**How it showed.** Two members of a group died together. Until they were started or forgotten, no station dropped a frame and nothing was compacted, though the other groups were archived.
In the end disks were nearly full, and their stations shed new readings.

**Cause.** The view had one second, for the whole city, before which all is archived.

**Fix.** Mergers also report which homes wait, and how far the others have got. The view has that second, and lists the groups that are behind it: those of the waiting homes, and any to which they have ever lent. Expiry, repair and compaction go by the group.

**Rejected.** A second in each group's row would have every row committed for each piece.

**Cost.** The cluster's row lists up to 512 groups. With more, all hold their frames, as before. History is still mended from the archive only up to the waiting second.

**Test.** `TestAGroupInDoubtMakesOnlyItsOwnStationsKeepTheirFrames`.
