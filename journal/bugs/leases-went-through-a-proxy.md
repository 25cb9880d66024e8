# Leases went through a proxy that the readings did not

Wrong answer, left by [the fix for dead sources](a-dead-source-looks-like-an-empty-road.md).

**Found by** an independent reading of the connectors, and then shown on processes.

**How it showed.** A GTFS bridge had `HTTP_PROXY` set to a proxy that did not reach the stations. Its readings were saved, but it never held a lease. After it was killed, its roads were `empty` with no mark.

**Cause.** Renewals obeyed that variable, and streams do not.

**Fix.** Renewals go straight to the stations too.

**Test.** `TestRenewalsGoStraightToTheStationsAsStreamsDo`.
