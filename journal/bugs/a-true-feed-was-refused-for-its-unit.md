# The GTFS bridge refused a true feed for its unit

**Found by** an independent test of the clients and feeds.

**How it showed.** 120 buses stopped often and reported once a minute, in a feed that left out speeds of 0. All their reports were skipped as `wrong_unit`, and the roads were `empty`.

**Cause.** The check of the unit added up only the speeds that were stated, so only those of moving buses, and held them against ways that included the stops.

**Fix.** A step that ends without a speed counts with 0, unless its vehicle has shown that it never states any. A bridge that does refuse a feed now [counts as silent](a-dead-source-looks-like-an-empty-road.md).

**Test.** `TestBusesThatStopAndLeaveOutTheirZerosAreNotRefused` in internal/gtfs.
