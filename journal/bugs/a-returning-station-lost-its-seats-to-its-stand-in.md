# A station that returned during a hand-over to its stand-in lost its seats

Fixed. Nothing was lost, and no answer was wrong.

**How it showed.** Two seeds of the simulation were still copying frames 21 and 22 s after the last fault. We first blamed the doubling wait of a benched station, and then heartbeats from before an epoch. It was neither.

**Cause.** The station had its seats, but no epoch could name its new process until the hand-over to its stand-in had ended. That counted as lagging after 2.5 s, and its outage had used up `--replace-after`. So it lost its seats, and got them back 15 s later.

**Fix.** For its first 10 s, a group does not judge a process that none of its epochs has named.

**Cost.** A station that returns and is useless is replaced up to 10 s later.

**Test.** `TestAStationThatReturnsDuringAHandOverToItsStandInKeepsItsSeats` in internal/lab/sim, of which all eight seeds failed. The two seeds pass at their own commits with this change alone.
