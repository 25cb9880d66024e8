# Pieces of a query that a gateway did not know starved the others

Fixed in 0.11.0.

**Found by** an independent test of road networks, which cut a gateway off from the coordinators and made a large query at the other.

**How it showed.** At the gateway that was cut off, 71 of 76 windows of an older query took over 5 s, or were gaps.

**Cause.** A gateway does not acknowledge a piece whose query it has yet to hear of, so that it comes again. Each such piece held the merger's one window of 512 kB for 500 ms.

**Fix.** A subscription states the newest query that the gateway knows, and is renewed at once when a query on a network comes. The merger sets later queries' pieces aside until then. A reply of "not yet" would have been taken for an acknowledgement by 0.10.0.

**Test.** `TestThePiecesOfAQueryThatAGatewayHasNotHeardOfWaitAndHoldUpNoOthers` in internal/merger/network.
