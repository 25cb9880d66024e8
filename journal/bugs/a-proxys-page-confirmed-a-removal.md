# A proxy's page with 200 passed for a gateway's reply

Wrong answer, left by [the fix for a proxy's 404](a-proxys-404-denied-a-query.md).

**Found by** an independent test of that fix, on processes.

**How it showed.** The first of two addresses showed a maintenance page with 200. `gridline history rm` said that it had removed a history, which was still kept.
Python's calls and subscriptions failed with `JSONDecodeError` and `KeyError`, and did not try the other address.

**Cause.** Any 200 was taken for the gateway's.

**Fix.** The API never replies in HTML. After such a reply, both clients try the next gateway.

**Test.** `TestAProxysPageConfirmsNoRemoval` and `test_a_proxys_page_is_not_the_clusters_reply`.
