# Small nodes can run out of memory

A crash.

**Found by** an independent review of the documented limits.

**How it showed.** 24 default tokens held 5,200 connections with long headers and unfinished bodies, and 72 large bodies came beside them. Stations whose data was limited to 300 or 512 MB died, in all six runs.

**Cause.** A station gave connections at least 512 MiB, and bodies and buffers 128 MiB each, whatever it had. A coordinator's garbage collector knew of no limit.

**Mended.** Connections get half of the memory, with no floor. Below 1 GiB, bodies, buffers, waiting readings and turns at decoding shrink in proportion. With 24 more tokens for the bodies, a station of 512 MB peaks at 291 MB, and one of 1,000 MB at 491 MB, in one run for each of three kinds of body. A coordinator collects its garbage within its memory, which was not measured.

**Cost.** A station with under 1 GiB takes fewer connections: at 512 MiB, 2,621 over HTTP or four times as many streams.

**Mended by refusing.** A station of 300 MB still died of that load, since it must have room for a body of 16 MiB and for what that decodes to. A station now starts only with 512 MB, and a coordinator with 1 GB, less an eighth for the kernel. At a data limit of 448 MB, a station peaked at 229 MB under 5,200 connections and 72 large bodies, of two kinds.

Coordinators report their memory, and the leader admits only as many queries as the smallest could hold when it takes over.

**Cost.** A smaller station no longer starts, although 25 MB do for honest senders.

**Mended by stopping.** Mergers and gateways hold every query's area, which was admitted under their old limit. After a restart with 10 MB, a merger took 19 MB for 6,000 queries.
Queries come in pieces, so a node that starts now adds them up as they come, and stops with the reason at three quarters of its limit. A merger does the same while it compiles its first territories, and then admits none.
Each territory is counted by itself, since two layouts at once would otherwise stop a merger that restarts with its old limit. With 500 areas of 4,000 vertices on real processes, mergers of 18 and 40 MB and a gateway of 40 MB stopped so, and both served with 1,000 MB.

**Cost.** Such a node no longer starts, even where its machine has memory to spare beyond the limit.

**What that left.**

- A node that runs is never stopped. One merger of a pair is enough to admit a query, so a far smaller partner can outgrow its limit. To stop it would let a new layout or a burst of queries stop both.
- What is counted is the least that the queries take. A gateway just under the mark, or a merger with several territories, can still go over.
- A coordinator above its floor of 1 GB reads its store without such a check.

**Test.** `TestANodeWithTooLittleMemoryIsRefused`, `TestOneBodyFitsBesideTheSmallestStationsConnections`, `TestQueriesFitTheCoordinatorWithLeastMemory`, `TestALeaderGoesByItsOwnMemoryToo`, `TestASmallNodeTakesNoMoreConnectionsThanItsMemoryHolds`, `TestASmallStationHoldsFewerBodies`, `TestANodeStopsAsSoonAsThePiecesOfItsFirstViewOutgrowItsMemory` and `TestAMergerThatRestartsWithAFarLowerLimitKeepsWithinItOrStopsAndSaysSo` pass. `TestAMergerWhosePartnerHasFarMoreMemoryKeepsWithinItsOwn` shows what is left.

**How it ended.** Queries are admitted by the smaller merger's memory, with either one's count, so a slow merger still stops nobody. A merger or gateway that is away still limits them, until it is forgotten or another coordinator leads. One that has missed that stops at its next start, as follows.
A gateway stops at its start if the queries and their answers need more than the coordinators would have admitted. The leader refuses a coordinator that starts with under half of the memory that admission asks for. One that takes over stops likewise, and does not load more rows than half of its memory.
The test added queries past the coordinators, and now admits them by their rule. `TestQueriesAreAdmittedByTheSmallerMergerOfAPairEvenWhileItIsAway`, `TestACoordinatorThatCouldNotHoldTheQueriesIsRefusedAtItsStart` and `TestAGatewayRefusesAFirstViewWhoseQueriesDoNotFit` are new.
