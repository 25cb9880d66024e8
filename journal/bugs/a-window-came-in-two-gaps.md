# A query that matched again repeated a window after a failover without positions

Fixed. A repeated window.

**How it showed.** In an independent test, with a token whose `body_bytes` had no room for positions. A query that waited for a later grace was relabelled out of a selector and back in, and the gateway was killed in between. One window was in its last gap, and again in a gap of a later generation, in Go and Python alike.

**Cause.** The last gap takes in the waiting windows, which the next generations have too. A gateway leaves them out if it gave that gap or is told the position. Otherwise it cannot know that the gap was read, and the clients took every greater generation afresh.

**Fix.** In a stream without positions, the clients drop a greater generation's windows up to the end of such a gap. They tell it by its reason, which is now a constant of the API.

**Cost.** If the query was also deleted and made again within a second of the relabelling, such a stream can have the new one's first window only in the old one's gap.

**Test.** `TestAQueryThatMatchesAgainRepeatsNoWindowOfItsGapAtAGatewayThatWasNotToldOfIt` in internal/model/resume, and its like in python/tests/test_subscription.py.
