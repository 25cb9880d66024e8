# A few tokens that may only read killed a gateway

Fixed. Crash.

**How it showed.** In four ways: malformed bodies of 4 MB at once, replies of history that were never read, scrapes of `/v1/metrics` at once, and streams whose bodies held a key of 4 MB.

**Cause.** Each limit was one token's own, and none covered a reply while it was written, or a body while its stream lasted.

**Fix.** The large requests of all tokens share a quarter of the gateway's memory, held until the reply ends. One large body is decoded at a time in the whole gateway, and scrapes are written as they are made.

**Cost.** Large requests get 429 beyond that, and two tokens can keep those of others out. One malformed body of 4 MB still takes about 400 MB while it is decoded, so a gateway with much less than 1 GB needs tokens with a lower `body_bytes`.

**Test.** `TestTheLargeRequestsOfAllTokensShareOneLimit`, `TestAStreamsBodyCountsForAsLongAsTheStreamLasts` and `TestOnlyALargeBodyWaitsForItsTurnToBeDecoded` in internal/gateway/httpapi.
