# /healthz said "no leader" during a planned transfer of leadership

Fixed. Misleading output.

**How it showed.** Seed 1003870 of the simulation found a station unhealthy 21 s after every fault had healed, for 44 ms.

**Cause.** While leadership goes back to a group's own station, its members know of no leader for a moment.

**Fix.** A member is healthy for as long as it would still refuse to vote for another. The simulation's check is as it was.

**Cost.** A group that has really lost its leader says so up to an election timeout later.

**Test.** `TestStationsStayHealthyWhileLeadershipIsTransferred` in internal/station/replica.
