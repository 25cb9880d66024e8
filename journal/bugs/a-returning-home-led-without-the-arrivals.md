# A station that returned took the lead before it had the arrivals

Fixed. Readings were `late`.

**How it showed.** An independent test of later graces restarted one station behind a narrow uplink. A late feed's readings were `unknown` until their last grace had ended, up to 780 of them.

**Cause.** Only the writer takes delayed readings, and it needs the arrivals of their seconds. The coordinator gave a group's own station the lead while that was still copying them.

**Fix.** With later graces, a member that has not reported a whole copy ranks behind those that have. A running writer keeps its rank.

**Cost.** A restart takes two hand-overs instead of one, and the station forwards its readings until the second.

**Test.** `TestAHomeThatReturnsLeadsOnlyOnceItHasTheArrivals` in internal/station.
