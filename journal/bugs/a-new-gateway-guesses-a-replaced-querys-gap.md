# A new gateway guesses the last gap of a replaced query

Fixed. Other.

**How it showed.** In an independent check of clients' records. A query with a window each 20 s was replaced 5 s after one, and the gateway restarted. A subscriber that had missed nothing got a gap of five windows, with the old generation but the new query's area and window.

**Cause.** [The fix for deletions](a-query-left-its-stream-without-a-gap.md) made that gap from the subscriber's position and the present query. No node had the old one any more.

**Fix.** The commit that deletes, replaces or relabels a query also records what a gap states of it, and when it ended (internal/model/ended). Gateways go by those records, and no longer by what they happened to see. So one that was paused also ends the gap at the right time, and gives gaps for generations that it never had. The record is stored ahead of the deletion, since a commit can be cut short.

Beyond the last 32,768 ends, a subscriber that states a position in a replaced query gets a notice under the present query's generation, which says that this one was made later.

**Cost.** One more row in such a commit, of about 100 bytes for each query and its labels, and about 16 MB at most in all. Mergers are sent these records too. A deletion unpacks the query's segment at the leader.

**Rejected.** To give no gap, as 0.8.0 did: windows that were really missed would pass unnoticed. To put the facts into the query log's tombstones: the log keeps one entry for each id, and a snapshot has no tombstones.

**Test.** `TestAGatewayThatStartedAfterAReplacementInventsNoWindows` and `TestALastGapStatesTheAreaAndWindowOfItsOwnQuery` in internal/gateway; `TestTheLeaderRecordsEachQueryThatLeavesAStream`; ended_test.go in internal/coordinator/catalog.
