# A restarted Kafka export misread where its topic ended

Fixed. Repeats, and gaps that were none.

**Found by** independent tests of the clients, and of inputs like those of public bug reports.

**How it showed.** Each restart called the delivered windows of a deleted query a gap. After somebody deleted a key from a compacted topic, 999 of 21,159 messages were repeats.

**Cause.** Queries without a position resumed from the oldest time that was read in *any* partition, although a busier partition had been read back less far. And a query's last message counted even if it was a tombstone.

**Fix.** They resume from the time back to which *all* partitions were read, which is at least ten seconds before the last message. Only answers count as a query's last message.

**Cost.** A start reads the topic's last ten seconds.

**Test.** `TestAKafkaExportFitsItsTopicAndFindsWhereThatEnds` in cmd/gridline.
