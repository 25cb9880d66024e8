# A flood through the staff's proxy stops their sign-ins

**Open,** except behind a proxy that the sign-in file lists.

**Found by** an independent review of the documented limits.

**How it showed.** False sign-ins keep out people who reach the gateway from the same address. From a hundred addresses, they keep out everybody.

**Cause.** Only the provider can tell a false code from a good one, and requests to it are bounded. The gateway [tells callers apart](one-address-could-stop-all-sign-ins.md) by their address alone.

**Mended.** `X-Forwarded-For` gives the address if the request comes from one of the file's `proxies`. Anybody can forge that header, so it cannot be believed by default.

**What is left.** A flood that truly shares a person's address, or has very many. Swap the person's request with one of the flood's, and the gateway sees the same until it asks the provider. So no limiter that asks about fewer codes than it gets can promise a first sign-in. That is no proof that nothing helps. These were not built:

- Bounding the requests in progress, and not their rate, passes the flood to the provider under the client's own secret. A provider that then blocks the client stops sign-ins at all gateways.
- A mark that a browser keeps from an earlier sign-in would give returning people an allowance of their own. It needs a key that the gateways share.

**Test.** `TestAFloodThroughAListedProxyKeepsNobodyElseOut` and `TestOnlyListedProxiesAreBelieved` pass. `TestAFloodLeavesRoomForPeopleBehindTheSameProxy` shows what is left.
