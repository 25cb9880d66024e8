# The streams of many tokens could kill a gateway

Fixed. Crash.

**How it showed.** In an independent review, 40 tokens each opened the 100 streams that they may, on 800 queries, and read nothing. A gateway that was told 512 MB died at 1 GB. With 128 thresholds in each query, 6 tokens took it to 458 MB.

**Cause.** A stream holds 256 events and their text, which is 300 kB, or megabytes for long answers. That was limited only for each token.

**Fix.** A stream counts against the memory that all tokens' requests share, and writes its text whenever it has 128 kB.

**Cost.** A gateway of 512 MB serves tokens other than the root about 300 streams of 16 or more queries, and refuses further ones, and other large requests, with 429. Streams of one or two queries are not counted.

**Test.** `TestTheStreamsOfAllTokensShareOneLimit` and `TestAStreamHoldsLittleTextHoweverLongItsEventsAre` in internal/gateway/httpapi.
