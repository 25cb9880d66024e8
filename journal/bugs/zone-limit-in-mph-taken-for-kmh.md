# `maxspeed=GB:zone20` became 20 km/h

Fixed. Wrong answer.

**How it showed.** Such streets had a limit of 12.4 mph.

**Cause.** A zone's number was always taken for km/h.

**Fix.** In a country that signs in mph, a zone that names no unit gives no limit.

**Cost.** Those streets have no known limit. A streets file that was made earlier must be made again.

**Test.** `TestWaysBecomeStretchesInEachDirection` in internal/streets/osm.
