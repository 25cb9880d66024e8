# A proxy's 404 ended a subscription as if its queries were deleted

Fixed. Other.

**Found by** an independent reading of the clients.

**How it showed.** In a unit test, a plain 404 during a reconnection ended the stream with no error. `watch` and `export` would exit with 0.

**Cause.** Every 404 was taken for a gateway's.

**Fix.** Only one that names a field of the request is. After any other, the Go and Python clients go on trying.

**Cost.** None.

**Test.** `TestASubscriptionOutlastsItsTokensLimitsAndAProxy` in client, and its namesake in python/tests/test_subscription.py.
