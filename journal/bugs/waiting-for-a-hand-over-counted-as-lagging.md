# A station that waited for a hand-over lost its seats for lagging

Fixed. Other.

**How it showed.** In the simulation, with a grace of 3 s and `--replace-after` 10 s. A healthy station lost its seats 15 s after the last fault, and got them back 7 s later.

**Cause.** It counted as behind for as long as the running epoch lacked it. Two hand-overs in a row take that long.

**Fix.** A group does not judge a station that its next epoch names. It costs nothing.

**Test.** Seed 13 of `TestThePromisesHoldWithPartialViews` in internal/lab/sim showed it.
