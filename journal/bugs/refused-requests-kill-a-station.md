# Requests that waited for their refusals killed a station

Fixed. Crash.

**How it showed.** In an independent review, a client opened connections as fast as it could, sent a header of 14 kB with a wrong token on each, and closed it. A station grew to 469 MB.
The same with a token that was at its limit, while 24 tokens held their connections, killed a station of 1 GB.

**Cause.** Such a request is refused after a second. It kept its header meanwhile, although its connection had been closed and no longer counted against any limit.

**Fix.** At most 1,024 requests wait so at a node. The others are refused at once.

**Cost.** During such a flood, a token that was made within the last second may be refused by a node that has not heard of it yet.

**Test.** `TestOnlySoManyRequestsWaitForTheirRefusals` in internal/platform/access.
