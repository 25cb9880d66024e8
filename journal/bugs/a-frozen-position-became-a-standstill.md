# The GTFS bridge took a frozen position for a standstill

Wrong answer, also in 0.9.0.

**Found by** an independent test of the connectors.

**How it showed.** A bus at 14 m/s entered a tunnel. The feed repeated its last position under new times, with no speed or with -1. Each of those reports was saved with a speed of 0.

**Cause.** Many feeds leave out a speed of 0, so a repeated position without a speed was always a standstill, whatever speed had been stated there.

**Fix.** It is skipped as `no_fix_time` if the last speed that was stated at that very position is 8 m/s or more, since the vehicle would have needed over ten metres to stop.
A feed with positions as coarse as that loses some stops, and says so.

**What cannot be told.** A position that freezes at a lower speed gives the bytes of a bus that stops within the rounding of its position.

**Test.** `TestABusWhosePositionFreezesAtSpeedGetsNoStandstill` in internal/gtfs.
