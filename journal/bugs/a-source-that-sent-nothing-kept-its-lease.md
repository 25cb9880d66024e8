# A source that could send nothing kept its lease

Wrong answer, left by [the fix for dead sources](a-dead-source-looks-like-an-empty-road.md).

**Found by** an independent reading of the connectors, and then shown on processes.

**How it showed.** Busy roads were `empty` with no mark for as long as one of these lasted:

- A Kafka producer renamed a field, so every message was `bad`.
- A GTFS feed dropped its speeds and its vehicles' own times, so every report was skipped.
- A proxy before the stations refused a bridge's stream, and passed its renewals.

**Cause.** The lease asked whether the input could be fetched, and not whether any of it reached a station.

**Fix.** It lapses after 10 bad messages of a topic in a row, or 10 reports that were skipped for their time or speed, until one is good. Fewer may be strays.
Reports without a position do not count, since a depot may give those all night. Nor is it renewed while the last dial of each of the sender's stations has failed.

**Cost.** A topic whose last 10 messages were bad is silent until it has a good one, or the source restarts. A source keeps two streams open even if it has nothing to send.

**Replaced in 0.10.0** by [a share](a-partly-unreadable-source-kept-its-lease.md).

**Test.** `TestASourceDoesNotRenewATopicOfWhichATenthIsBad`, `TestABridgeIsNotAtWorkWhileItSkipsAllReports` and `TestNothingIsRenewedWhileOnlyPlainRequestsPass`.
