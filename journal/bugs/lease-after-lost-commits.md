# Coordinators that had lost commits gave a lease on a log that had been replaced

Fixed. Wrong answer.

**How it showed.** Two members were cut off, and their group replaced. The coordinators were put back from older copies, and those two reached them first. The old log acknowledged 1,600 readings, whose answer was `empty`.

**Cause.** A leader gave leases as soon as its term was confirmed, before any node had told it of the later epoch.

**Fix.** A leader gives a group's members no lease until it has heard half of the group's grantors, and has committed the rows that they sent back. More than half had the replacement on disk, so one of those knows. If that is one station, whose word is not enough to change the row, it keeps its view and does not count.

**Cost.** If the leader changes while most of a group's grantors are down, its members save nothing until half are up, or the dead ones are drained and forgotten. `status` says so.

**Test.** `TestANewLeaderGivesNoLeaseUntilHalfOfTheGrantorsHaveReported` in internal/coordinator; `TestThePromisesHoldInRareCases/the-store-forgets-a-replacement` and `/one-grantor-remembers` in internal/lab/sim.

**Since.** In [0.8.0](../three-or-five.md) the store no longer goes back, and nothing is taken back from other nodes. Those tests went with the code. `TestThePromisesHoldWhenAStoreThatHasGoneBackIsPutRight` in internal/lab/sim shows what too many bad disks do now.
