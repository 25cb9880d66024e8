# A proxy's 404 passed for the cluster's in ordinary calls

Wrong answer, left by [the fix for subscriptions](a-proxy-ended-a-subscription.md).

**Found by** an independent reading of the clients, and then shown on processes.

**How it showed.** The first of two gateways was behind a proxy that said 404 for it. For a query that existed, Python raised `NotFound`, and `gridline query show` failed. Neither tried the other gateway.
By reading, `apply` would have taken such a reply to a rule's deletion for success, and `restore` would have left out a ban.

**Cause.** Every 4xx but 401 was final.

**Fix.** A gateway's 404 says what it lacks. After one that does not, the Go and Python clients try the next gateway, and fail as unavailable if there is none.

**Cost.** An address that is no gateway's gives that error too.

**Test.** `TestAProxysNotFoundIsNotTheClusters` and `test_a_proxys_not_found_is_not_the_clusters`.
