# The senders counted saved readings as held, and gave up millions

Fixed. Readings that were never confirmed were lost.

**Found by** an independent test of changes of writer.

**How it showed.** One sender submitted 400,000 late readings a second, with all ages in each call. After a planned restart of the writer it gave up 2.9 million, although no group was without a writer for a second.

**Cause.** A call counted against `MaxHeld` with all its readings until its last was settled. While a new writer reads its index, every call has some old reading that is `unknown`. So the limit was reached after 21 s of the feed. Python's sender had the same rule. The Kafka source and the GTFS bridge already count only what is unsettled.

**Fix.** Both senders count only readings that may still be sent. To keep the bound on memory true, Go's resends take a copy of their readings once half of a call is settled, and let go of the call's slice. Python's drop the settled readings' JSON.

**Cost.** A call's statuses wait for its last reading, so they have a bound of their own: 32 times the limit in Go, which is 512 MB, and 16 times in Python. A caller whose callback keeps its own readings now keeps them for longer.

**Tests.** `TestSettledReadingsDoNotCrowdOutTheUnsettledOnesOfTheirCalls` and `TestASenderLetsGoOfACallsReadingsOnceMostAreSettled` in client, and `test_settled_readings_do_not_crowd_out_the_unsettled_ones_of_their_calls` in python/tests.
