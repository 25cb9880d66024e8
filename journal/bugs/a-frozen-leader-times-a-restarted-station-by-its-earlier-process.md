# A deposed coordinator whose clocks had both stood still gave leases to a station that had restarted

Fixed. Wrong answer.

**How it showed.** In a test of an independent review. A station restarted, and the leading coordinator's machine was then suspended and deposed. It woke with neither clock moved, and gave that station leases. No wrong answer was seen, but a replaced log could go on under such a lease.

**Cause.** [The time since the term was confirmed](a-suspended-leader-gave-leases.md) is also measured by the station's uptime, from an earlier heartbeat. That heartbeat may be of an earlier process, whose uptime was longer. It is replaced a second or two after the restart, but not while every commit takes longer than a heartbeat.

**Fix.** A station's arrivals start anew when its run changes. A station that was suspended too has an uptime that stood still, so its wall clock is looked at as well.

**Cost.** A station that has restarted gets its first lease from the coordinator one heartbeat later.

**Test.** `TestALeaderWhoseClocksBothStoodStillGivesNoLeaseToAStationThatHadRestarted` and `TestALeaderThatWasSuspendedWithAStationGivesItNoLeaseIfEitherWallClockWentOn` in internal/coordinator.
