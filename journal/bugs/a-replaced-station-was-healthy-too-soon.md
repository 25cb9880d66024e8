# A restarted station that had lost its seat was healthy while its group had only two voters

Fixed. Misleading output.

**How it showed.** On starved cores, `TestARollingRestartOfEveryNodeMissesNoWindow` failed once. A station was so slow to return that one of its groups began a successor log without it, and 30 s after its start the coordinators gave its seat to a substitute. Its `/healthz` then said 200, and the next station was stopped. That was one of the group's two voters, for the substitute had no vote yet. The group needed another successor, and seven answers were `incomplete`. None was wrong.

**Cause.** A station does not judge the log of a group in which it has no seat. It waited only until that group's members [had the frames](disks-changed-in-turn.md), which a substitute can have before it votes. And if it had compared its own frames before it lost the seat, it waited for nothing.

**Fix.** A member tells a former one that it is restored only once it also votes in the current log. A station that loses a seat in which it did not vote waits for that word from each member, as one does that starts without its seat. It was already unhealthy at that moment, and the wait ends for good, so this never turns 200 into 503. A voter that gives up its seat does not wait, nor does a station that is being drained.

**Cost.** Such a station says 503 until its substitute votes, and for as long as a former group cannot go on. No format has changed.

**Test.** `TestARestartedStationThatLostItsSeatIsNotHealthyUntilItsSubstituteVotes` and `TestAVoterStaysHealthyWhileItGivesUpItsSeat` in internal/station.
