# A station with a full disk kept its seats, and counted as a copy

Fixed. Hang.

**How it showed.** In an independent test of the pair protocol, one disk was full for 100 s, and the status said "3 of 3". The death of another station then stopped their groups.

**Cause.** A writer reported all of its epoch's members as caught up, and no heartbeat told of a disk's error.

**Fix.** A station that cannot write its log, frames or digests is no copy, and says so in its heartbeats. That counts as lagging, so its seats move after `--replace-after`. So does being over 10 s behind with the frames of all its groups, which is the only sign that a spare gives.

**Cost.** One field in a heartbeat. A disk that stays full has its groups' frames copied to substitutes.

**Test.** `TestAStationWithAFullDiskIsNoCopyAndLosesItsSeatsUntilItHasRoom` in internal/station.
