# A few tokens that may only read killed a gateway

Fixed. Crash.

**How it showed.** In four ways: malformed bodies of 4 MB at once, replies of history that were never read, scrapes of `/v1/metrics` at once, and streams whose bodies held a key of 4 MB.

**Cause.** Each limit was one token's own, and none covered a reply while it was written, or a body while its stream lasted.

**Fix.** The large requests of all tokens share a quarter of the gateway's memory, held until the reply ends. One large body is decoded at a time in the whole gateway, and scrapes are written as they are made. A malformed body takes 300 bytes for each value, so one with more than half the memory's worth gets 413, and a refusal is written only once its errors are freed.

**Cost.** Large requests get 429 beyond that, and two tokens can keep those of others out. A gateway of 512 MB takes about 900,000 values in a token's body, which a body of 4 MB of very short numbers can exceed.

**Test.** `TestTheLargeRequestsOfAllTokensShareOneLimit`, `TestAStreamsBodyCountsForAsLongAsTheStreamLasts`, `TestABodyWithMoreValuesThanCouldBeDecodedIsRefusedUnread`, `TestARefusalIsWrittenOnlyWhenTheValidatorHasLetGoOfItsErrors` and `TestOnlyALargeBodyWaitsForItsTurnToBeDecoded` in internal/gateway/httpapi.
