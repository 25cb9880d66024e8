# An error of the disk was taken for damaged contents

Fixed. Lost data, after one passing fault of storage that a group's stations share.

**How it showed.** In an independent test of the stations, reads failed for a few seconds on three stations, and no byte on any disk was wrong.

- At a start, all their files of frames were deleted within 20 s. They were healthy, with 3 of 3 copies.
- While they ran, a question met the errors. The stations were later drained one by one, and 64 s of saved readings stayed only in their folders.

**Cause.** A file that could not be read counted as one without frames, which has expired. Files of digests and copied logs went the same way.
A frame that once could not be read was marked as damaged for good, and left out of what its station offered. A hand-off was then acknowledged without it. And a frame whose log could not be read was never made again.

**Fix.** `disk.Failed` tells an error that may pass from a file that is missing, short or wrong. Such an error fails a start, as it already did for the log.
A frame that cannot be read counts as missing at its station, but is still offered. A reply that leaves one out says so, and then counts for neither health nor a drain. A good read clears the mark. Making a frame from the log is tried again in each round.

**Cost.** A station with a bad sector in a file's list of frames, or in its digests, no longer starts. The error names the file, and the other members go on.
If the only copy of a frame cannot be read, the group's members are unhealthy until it can, or expires. One field in a message.

**Test.** internal/station/unreadable_test.go.
