# The root's requests were outside a gateway's budget of memory

**Found by** a reading of the code.

**How it showed.** The root token's large bodies and replies of history were admitted while the budget was full.

**Cause.** Of the root's requests, only questions about a period were counted.

**Fix.** The root has a share, whatever the others hold: counted like any token, it could be kept out. The commands do not expect a 429, so its requests wait up to 10 s for room. One that has begun may overdraw the share, or all could wait for each other.

Its streams and exports are still not counted. They may never end, so they would keep the operator's other requests out for good. Turns at the store keep their own share, and a compaction its bound on open files. Those two were read, and not measured.

**Cost.** A program that sends many large requests at once with the root token can get 429.

**Test.** `TestTheRootsLargeRequestsCountAgainstTheGatewaysMemory` and `TestTheRootHasAShareOfItsOwnAndWaitsForIt` in internal/gateway/httpapi.
