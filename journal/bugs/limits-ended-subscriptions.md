# Subscriptions ended for good at their own token's limits

Fixed. Hang.

**Found by** an independent test of the clients and connectors.

**How it showed.** Of 80 subscribers that shared a token and were cut off for 15 s, 60 exited with `subscribers is 100`. After a failover, others ended or never got back because their positions were too many: for the largest body, the token's rate, or `followed`, which counts the ids of deleted queries too.

**Cause.** The clients took every 4xx for final. But a gateway counts an abandoned stream until TCP reports its end, and a request that resumes is far larger than the first.

**Fix.** A subscription that reconnects goes on after a 429, at the next gateway. If a limit refuses its positions, it resumes by the event id alone, and drops the repeats itself. The page already retried.

**Cost.** Such a resumption repeats some answers on the wire.

**Rejected.** A gateway cannot tell an abandoned stream from a slow one, so it cannot free the place sooner.

**Test.** `TestASubscriptionOutlastsItsTokensLimitsAndAProxy` in client, and `test_a_subscription_outlasts_its_tokens_limits_and_a_proxy` in python/tests/test_subscription.py.
