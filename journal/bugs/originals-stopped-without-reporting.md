# The originals of a fork stopped without reporting it

Partly fixed. Wrong answer.

**How it showed.** In the simulation, the seconds of [a fork](a-copied-machine-was-taken-for-a-restart.md) stayed `ok` without the originals' readings if the cut healed while the coordinators were down for over 10 s.
So they did if the originals had been paused within a second of the cut.

**Cause.** A process said what its logs had saved only once the coordinators had fallen silent. One that a peer had fenced stopped at once unless it had missed three replies, and otherwise after 10 s.

**Fix.** Every heartbeat says it. A fenced process that has taken part in a log leaves its groups, and tries for 10 s to report. If it had missed ten replies by then, it waits until it can.

What is left is a fork whose originals have missed fewer, as when they were paused, if the coordinators are out of reach for 10 s when they are fenced. Letting every fenced process wait was tried.
But then no process that had only been paused stopped without the coordinators, which is promised, and `TestAStationThatWasGivenUpStopsWhenItComesBackAndNoReadingIsLost` failed. Handing the report to a peer has not been tried. It would have to be signed, or one stolen peer could invent both reports.

Waiting if another member of one of its logs has been started again too was also tried, since a fork takes two copies. That noticed the fork unless all the members were down as well, but `TestThePromisesHoldThroughAnyFaults` failed in seed 148, so it was undone.
There the process waited for good after its replacement had been lost. It had led a group, and still asked for leases and named itself as the leader, so the lost group was never replaced.
That has [a cause of its own](a-superseded-station-went-on-leading.md). That is mended. Left to try: wait in this case again, though not for a log that has ended.

**Cost.** A superseded station exits a heartbeat or two later, or 10 s later without the coordinators. One that has been running without them does not exit until it reaches them. Its `/healthz` fails meanwhile. A heartbeat has about 25 more bytes for each group.

**Test.** `TestTheSecondsOfAForkedLogAreIncompleteIfTheCutHealsLongBeforeTheCoordinatorsReturn` and `TestTheSecondsOfAForkAreIncompleteIfItsOriginalsHaveMissedNoHeartbeat` in internal/lab/sim.
`TestTheSecondsOfAForkAreIncompleteIfPausedOriginalsWakeWithoutCoordinators` and `...OrMembers` there are expected to fail.
