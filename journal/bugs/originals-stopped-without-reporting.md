# The originals of a fork stopped without reporting it

Fixed. Wrong answer.

**How it showed.** In the simulation, the seconds of [a fork](a-copied-machine-was-taken-for-a-restart.md) stayed `ok` without the originals' readings if the cut healed while the coordinators were down for over 10 s.
So they did if the originals had been paused within a second of the cut.

**Cause.** A process said what its logs had saved only once the coordinators had fallen silent. One that a peer had fenced stopped at once unless it had missed three replies, and otherwise after 10 s.

**Fix.** Every heartbeat says it. A fenced process that has taken part in a log leaves its groups, and stops only when it has found a leading coordinator.

**Cost.** A superseded station does not exit while the coordinators are out of its reach, and its `/healthz` fails meanwhile. Otherwise it exits a heartbeat or two later. A heartbeat has about 25 more bytes for each group.

**Test.** `TestTheSecondsOfAForkedLogAreIncompleteIfTheCutHealsLongBeforeTheCoordinatorsReturn` and `TestTheSecondsOfAForkAreIncompleteIfItsOriginalsHaveMissedNoHeartbeat` in internal/lab/sim.
