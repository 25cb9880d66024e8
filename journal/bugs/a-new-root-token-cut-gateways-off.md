# Changing the root token cut the gateways off from the leader

**Found by** an independent test of the operator's tools, which followed the manual.

**How it showed.** Without TLS, no gateway took a change while only the leader or only the gateways had restarted, and webhooks got a false notice that none leads.

**Cause.** A gateway shows the root token to the coordinators, and each read its file only at its start.

**Fix.** A coordinator also accepts the token that its file has now, and a gateway reads its file again after a failed request. Doing that only after a 401 was tried first, and fails at a node that has no view.

**Cost.** Without TLS, a coordinator reads a small file for each request. While the files differ between machines, a gateway can still be refused.

**Test.** `TestAGatewayReachesCoordinatorsThatStartedWithAnotherRootToken` in internal/platform/process.
