# A flood through the staff's proxy stops their sign-ins

**Open.** It costs only time. It was called a limit for a time, as the last paragraphs say.

**It was open,** only with a provider that does not allow `code id_token`.

**Found by** an independent review of the documented limits.

**How it showed.** False sign-ins keep out people who reach the gateway from the same address. From a hundred addresses, they keep out everybody.

**Cause.** Only the provider can tell a false code from a good one, and requests to it are bounded. The gateway [tells callers apart](one-address-could-stop-all-sign-ins.md) by their address alone.

**Mended.** `X-Forwarded-For` gives the address if the request comes from one of the file's `proxies`. Anybody can forge that header, so it cannot be believed by default.

**Mended for any flood.** The provider can vouch for a person without being asked by the gateway: in OpenID Connect's hybrid flow, the browser comes back with a signed ID token beside its code. After a 429 the page takes that way, which needs no second password. The gateway checks the signature and the attempt's nonce, and then draws on an allowance of that account alone. It keeps nothing for an unfinished sign-in.

Beginning a sign-in and checking a signature need only what the provider publishes. Callers share that for a second, so neither step has a limit that a stranger could use up.

**Cost.** The client must be allowed the hybrid flow, and during a flood an ID token passes through the page's address. It is of no use without the attempt's verifier. The plain flow stays first, since every provider has it.

**What is left, and why.** With only the plain flow, a code is opaque. Swap the person's request with one of a flood from the same address, and the gateway sees the same until it asks the provider. So no gateway that asks about fewer codes than it gets can promise a first sign-in. These were not built:

- Asking about all passes the flood to the provider under the client's own secret. A provider that then blocks the client stops sign-ins at all gateways.
- A mark that a browser keeps from an earlier sign-in would help only returning people, and a proof of work only against a flood with few cores.

**Judged by** an independent tester: the swap is sound, but it rests on two choices of ours: that the gateway asks about fewer codes than it gets, and that it, not the browser, redeems them. A page with a public client could redeem its own code and bring the ID token, with no hybrid flow. So this is no proof that a fix is impossible, and the bug stays open. On a real Keycloak, a voucher that was unsigned, another attempt's, replayed, or without its own code gave no session.

**Test.** `TestStaffSignInThroughKeycloak` signs in during a flood from the same address. Also `TestNoFloodUsesUpTheAllowanceOfAnAccountThatIsVouchedFor`, `TestAFloodOfBeginningsAndFalseVouchersCostsTheProviderLittle`, `TestAFloodThroughAListedProxyKeepsNobodyElseOut` and `TestOnlyListedProxiesAreBelieved`. `TestAFloodLeavesRoomForPeopleBehindTheSameProxy` shows what is left.

**Why it was called a limit.** Floods need a firewall, and tokens work meanwhile. `TestPeopleBehindTheSameProxyAsAFloodSignInOnceItHasEnded` holds that it ends with the flood.

**Open again.** The tester rejected the proof. `TestAFloodLeavesRoomForPeopleBehindTheSameProxy` is back, and is expected to fail. It asks the limiter, so a fix that passes the limiter by must move it to a whole sign-in.
