# A Kafka source that fell behind kept its lease

Wrong answer, left by [the fix for dead sources](a-dead-source-looks-like-an-empty-road.md).

**Found by** an independent test of the clients and connectors.

**How it showed.** The broker's link was narrowed to a third of the feed's rate. The source dropped 418,000 readings as `too_old`, and 40 of 49 answers were `empty` with no mark.

**Cause.** A partition was renewed whenever its broker answered. Readings that the source drops reach no station, so none counts them as refused.

**Fix.** A partition is renewed only once the live reader has read its way to the end that an earlier look found. A jump, or a fetch that is all too old, does not count as reading.
That also covers a link that passes small requests and no fetch. It goes by offsets, so no producer's clock matters.

**Cost.** A source that starts with a backlog is silent for about half a second longer.

**Test.** `TestASourceRenewsAPartitionOnlyWhileItKeepsUp`.
