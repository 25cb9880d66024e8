# A new gateway guesses the last gap of a replaced query

**Open.** Other.

**How it showed.** In an independent check of clients' records. A query with a window each 20 s was replaced 5 s after one, and the gateway restarted. A subscriber that had missed nothing got a gap of five windows, with the old generation but the new query's area and window.

**Cause.** [The fix for deletions](a-query-left-its-stream-without-a-gap.md) makes that gap from the subscriber's position and the present query. No node has the old one any more.

**Rejected.** To give no gap, as 0.8.0 did: windows that were really missed would pass unnoticed, which is worse than a notice too many. A true gap needs the coordinators to keep what was replaced.

**Test.** `TestAGatewayThatStartedAfterAReplacementInventsNoWindows` in internal/gateway, which is expected to fail.
