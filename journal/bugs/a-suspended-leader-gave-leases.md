# A deposed coordinator whose machine had been suspended renewed the lease of a replaced log

Fixed. Wrong answer.

**How it showed.** A machine with the leading coordinator and two members was suspended, and their group replaced. It woke before its network did. The old log acknowledged 1,500 readings, whose answer was `empty`.

**Cause.** The time since the term was last confirmed was read from the monotonic clock alone, which stands still in a suspension.

**Fix.** It is read from both clocks, and the one that says more counts. In case both stood still, it is also measured by the clock of the station that asks, which gets no lease until the term has been confirmed after its first heartbeat.
Members whose own clocks stood still as well take only readings from before the suspension, and lose the lease when their clock is put right.

**Cost.** After its clock steps forward, or a heartbeat was held up for seconds, a leader gives no lease for up to a second. A station's first lease from a new leader comes a heartbeat later.

**Test.** `TestALeaderWhoseMachineWasSuspendedGivesNoLeaseUntilItHasConfirmedItsTerm` and `TestALeaderWhoseClocksBothStoodStill...` in internal/coordinator; `TestThePromisesHoldInRareCases/a-deposed-leader-wakes` in internal/lab/sim.
