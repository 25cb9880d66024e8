# Some of a gateway's work is outside its budget of memory

**Open.**

**Found by** a reading of the code.

**How it showed.** The root token's large bodies and replies of history are admitted while the budget is full. No crash has been shown with them.

**Cause.** Of the root's requests, only questions about a period are counted. Turns at the store have a share of their own, and compaction and a question's working memory have not been looked at.

**Options.** Counting the root like any token would let other tokens keep the operator out. It needs a reserved share, and the commands must then wait after a 429.

**Test.** `TestTheRootsLargeRequestsCountAgainstTheGatewaysMemory` in internal/gateway/httpapi.
