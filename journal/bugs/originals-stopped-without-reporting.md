# The originals of a fork stopped without reporting it

Fixed. Wrong answer.

**How it showed.** In the simulation, the seconds of [a fork](a-copied-machine-was-taken-for-a-restart.md) stayed `ok` without the originals' readings if the cut healed while the coordinators were down for over 10 s.
So they did if the originals had been paused within a second of the cut, or if a copy had just been started again when they reached the coordinators.

**Cause.** A process said what its logs had saved only once the coordinators had fallen silent. One that a peer had fenced stopped at once unless it had missed three replies, and otherwise after 10 s.
And the leader ignored a report that may have been sent before the name's holder started, but still told its sender to stop.

**Fix.** Every heartbeat says it, and the leader replies only to a report that it has kept. A fenced process that has taken part in a log leaves its groups, and tries for 10 s to report.
It waits until it can if it had missed ten replies by then, or if it cannot rule out a fork of a log that has no end. A fork takes two copies. So the process asks the other members, and rules one out when a member has fenced it and no other has been started again.
It waits only while no leader replies, since one that still lists it would take it for a working member.

Letting every fenced process wait was tried first. But then no process that had only been paused stopped without the coordinators, which is promised, and `TestAStationThatWasGivenUpStopsWhenItComesBackAndNoReadingIsLost` failed.
Keeping the report on the disk would not do: a superseded station is not to be started again, and one that is [compares its log](rebooted-originals-mixed-two-logs.md) anyway.

**Cost.** A superseded station exits a heartbeat or two later, or 10 s later without the coordinators. It does not exit until it reaches them if it has been running without them, if another member of one of its logs has restarted too, or if none answers. Its `/healthz` fails meanwhile.
If its clock is behind, the coordinators stop it only once its successor has run for that long. A heartbeat has about 25 more bytes for each group.

**Test.** `TestTheSecondsOfAForkedLogAreIncompleteIfTheCutHealsLongBeforeTheCoordinatorsReturn`, `TestTheSecondsOfAForkAreIncompleteIfItsOriginalsHaveMissedNoHeartbeat`, `...IfPausedOriginalsWakeWithoutCoordinators`, `...IfPausedOriginalsWakeWithoutCoordinatorsOrMembers`, `...IfNoMemberIsUpToFenceItsPausedOriginals`, `...IfTheClocksOfItsOriginalsAreBehind` and `TestASupersededProcessThatStillHoldsItsNameStopsOnceTheCoordinatorsReply` in internal/lab/sim;
`TestASupersededProcessWaitsForTheCoordinatorsOnlyIfALogWithoutAnEndMayHaveForked` in internal/station/replica.

**Since.** In [0.8.0](../three-or-five.md) no process runs before the coordinators have numbered it, and the test of one that did is gone.
