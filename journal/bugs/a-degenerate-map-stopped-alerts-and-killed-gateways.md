# A map with repeated or shared vertices stopped all alerts, and a route on it killed a gateway

Fixed. Hang and crash.

**Found by** an independent test of the guards of 0.10.0.

**How it showed.** Two streets that repeated their common vertex 3,000 times, in 114 kB, stopped every rule at every gateway, through restarts. One request for a route between two streets on one line of 6,000 vertices took a gateway past 1 GB.

**Cause.** Each copy of a vertex was a junction, and each step of finding queues went through a whole line or junction, which made n³. The search for a route pushed every goal ahead of every origin, which made n², and reserved nothing. Requests for bottlenecks shared one lock.

**Fix.** A repeated vertex is one place. Positions on a line are found by bisection, a junction's exits are sorted once for each window, and the search offers only the goals before the next junction. It reserves its memory as it grows, and ends with its request. A request for bottlenecks waits only for those that want the same window. Refusing such maps was the other option, but 0.10.0 may have stored them, and a star of distinct streets was quadratic too.

**Cost.** Four more bytes for each vertex of a map at a gateway.

**Tests.** `TestFindingQueuesTakesWorkAndMemoryInProportionToTheMap`, `TestARouteTakesMemoryInProportionToTheMapAndAsksForIt`, `TestASearchEndsWhenItsMeterSaysSo`, `TestARepeatedVertexIsOnePlaceAtItsJunction`, on the shapes of `internal/lab/oddmaps`.
