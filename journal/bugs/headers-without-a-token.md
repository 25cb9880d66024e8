# About a hundred connections without a token killed any node

Fixed. Crash.

**How it showed.** Each connection sent 1 MB of short header lines to `/healthz`, and announced a body that never came. Nodes of every role ran out of memory after 50 to 150.

**Cause.** The server took headers of 1 MB, which it keeps in about twenty times their size, and a route that needs no token waited for a body for ever. Nothing limited the sum.

**Fix.** A header may have 16 kB and 100 fields. That alone would still let 2,048 connections hold 800 MB, so all that has been read of requests that have shown no token is limited to 6 MB, beyond which the connection that has sent most is closed. A public route waits a second for a body.

**Cost.** A URL is limited to 16 kB, which is some hundreds of ids in `GET /v1/answers`. One lock is taken twice more for each request.

**Test.** `TestARequestWithoutATokenCannotHoldALargeHeader` and `TestUnfinishedHeadersAreLimitedInAllAndAShortOneIsSpared` in internal/platform/access.
