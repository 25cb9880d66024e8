# One parked vehicle raised the floor of a route's mean

Fixed. A wrong answer, which [an earlier fix](a-jam-beside-few-readings-left-the-indices.md) had caused. No release has it.

**Found by** an independent test of the fixes to reliability.

**How it showed.** In every other quarter hour 60 m of a route were jammed, and the only reading of the next 300 m was of a parked vehicle. The mean was "at least" 380 s. By the jam alone it is 91 s.

**Cause.** The floor took every measured segment at its speed, even one whose readings the estimate had refused as one vehicle's stop. That segment took 10 minutes.

**Fix.** Such a segment takes its limit.

**Test.** `TestOneVehiclesStopDoesNotRaiseTheFloorOfTheMean` in internal/roads/travel.
