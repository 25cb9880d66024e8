# A motorway's ramp without a limit was a bottleneck all day

Fixed. A wrong answer.

**Found by** a test with inputs like those of public bug reports.

**How it showed.** Cars at a steady 50 km/h on a curved exit were a queue of 528 m, and raised an alert.

**Cause.** A link took its motorway's kind, and so the guess of 80 km/h, which makes a fast road.

**Fix.** A street has the property `ramp`. Without a posted limit it is taken at 30 km/h at most, for routes, bottlenecks, verdicts and alerts alike.

**Tests.** `TestARampWithoutALimitIsNoFastRoad` in internal/roads/travel, and `TestALinkIsARampAndANameIsOneLine` in internal/streets/osm.

**Cost.** The extract must be read and put again. A route's time at the limits is longer over such a ramp.
