# A flood through the staff's proxy stops their sign-ins

**Open.**

**Found by** an independent review of the documented limits.

**How it showed.** False sign-ins keep out people who reach the gateway from the same address. From a hundred addresses, they keep out everybody.

**Cause.** Only the provider can tell a false code from a good one, and requests to it must be bounded. The gateway [tells callers apart](one-address-could-stop-all-sign-ins.md) by their address alone.

**Options.** Anybody can forge `X-Forwarded-For`, so using it needs a setting that names the trusted proxies. A rate for each client at the proxy avoids the bug.

**Test.** `TestAFloodLeavesRoomForPeopleBehindTheSameProxy`.
