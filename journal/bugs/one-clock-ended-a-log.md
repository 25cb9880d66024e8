# One wrong clock chose the second at which a log ends

Fixed. Lost data.

**How it showed.** A dead member returned with a wrong clock while its log was being stopped, and a new leading coordinator heard it first. With a slow clock the successor began 30 s in the past, and 600 of 900 saved readings became `late`. With a fast one the group saved nothing for an hour.

**Cause.** The end came from the median of whichever members' clocks the leader had heard, which could be one. A first repair asked for two, but let the cluster's time choose between them, and that may come from the same machine as the wrong one.

**Fix.** The end comes from the median of three clocks. Of two, the one is taken that half of all stations agree with, or else the later if they are within 10 s. Otherwise the group waits, and `status` says why.

**Cost.** A group with a dead member, a restarted one and a clock that is over 10 s off waits, if fewer than half of the stations agree with one of its clocks. That is always so in a city of three.

**Test.** `TestOneSlowClockDoesNotEndALogInThePast`, `TestOneWrongClockDoesNotPutASuccessorInTheFuture` and `TestASuccessorWaitsWhileNothingTellsWhichOfTwoClocksIsRight` in internal/coordinator.
