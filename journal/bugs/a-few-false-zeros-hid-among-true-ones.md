# An import counted a few vehicles' queues as northbound

Wrong answer, in development after 0.9.0.

**Found by** an independent test of the connectors.

**How it showed.** On a grid of streets that run north, three vehicles of twenty wrote a heading of 0 whenever they stood. About 200 of their standing rows counted as northbound, and were missing from their own directions. Every answer was fully observed.

**Cause.** An import believed every 0 unless standing rows had it 1.5 times as often as moving ones. The true zeros of the others hid that.

**Fix.** It also doubts zeros if one vehicle's heading becomes 0 at three stops in a day, and is never another at rest. Positions that trace no way show nothing.

**Test.** `TestOneVehicleThatWritesZeroAtRestIsNotNorthboundAmongManyThatAre` in internal/importer.
