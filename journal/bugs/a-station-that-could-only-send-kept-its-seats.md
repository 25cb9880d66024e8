# A station that could only send kept its seats

Fixed. Nothing was lost, and no answer was wrong.

**Found by** seed 1796 of `TestThePromisesHoldThroughAnyFaults`. It was not tried on real processes.

**How it showed.** A station's heartbeats arrived, and nothing reached it. Three times `--replace-after` later it still had its seats, and a new member waited to copy frames from it.
The simulator makes that fault when a host loses power while it has a superseded process. It is a fair one, since a network may lose all that goes one way.

**Cause.** A node that gets no reply tries each coordinator in turn, so the leader heard it for 3 s in every 13. It was never silent for `--replace-after`. Nor did it count as lagging:
each time it was named in a new epoch, and the wait for that was taken not to be its fault. Only after four such lapses would it have counted as flapping.

**Fix.** A member that is heard, and does not report on an epoch that names it, is out of touch, like one that reports an old term. After 2.5 s of that it lags, and so loses its seats when `--replace-after` has passed since its troubles began.

**Cost.** A station whose view is over 2.5 s late at a hand-over gets no new seat meanwhile.

**Test.** `TestAStationThatCanOnlySendLosesItsSeatsThoughItIsHeardNowAndThen` in internal/coordinator/epochs. The simulator and the seed are unchanged.
