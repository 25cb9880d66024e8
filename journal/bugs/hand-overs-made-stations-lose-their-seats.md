# Hand-overs made sound stations lose their seats

Fixed. Nothing was lost, and no answer was wrong.

**Found by** seed 198 of `TestThePromisesHoldThroughAnyFaults`, in which `--replace-after` is 3 s. It was not tried on real processes.

**How it showed.** Every 5 s a sound station lost its seats, for over 20 s after the last fault. Each change started a copy of a group's frames.

**Cause.** A member that does not report on its epoch [is out of touch](a-station-that-could-only-send-kept-its-seats.md), and that was judged by heartbeats from before the epoch.
So each hand-over counted against all three members for a tick or two, and three such ticks in a row made a station lag. With a short `--replace-after` it was replaced at once, by further hand-overs.

**Fix.** Only a heartbeat that arrives over 0.5 s after the epoch's row counts. A station that had been back for under 3.5 s is not excused:
with the excuse, one that can only send, and is heard for 4 s in every 19, kept its seats for four such rounds instead of three.

**Cost.** A station that stops hearing at the moment of a hand-over is found to lag a tick or two later.

**Test.** `TestHandOversInSuccessiveSecondsMakeNoStationLag` in internal/coordinator/epochs. The simulator and the seed are unchanged.
