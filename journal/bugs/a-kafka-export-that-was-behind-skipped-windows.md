# A restarted Kafka export that was behind skipped windows

Fixed. Windows were lost, with no gap notice.

**Found by** an independent test of the clients and connectors.

**How it showed.** An export was restarted while its messages were written over 10 s after their windows' ends: in a city with a grace of 20 s, or while it caught up. Each query lost 7 to 41 windows.

**Cause.** The start for queries without a message came from the messages' timestamps. A gateway starts each query at the later of that and its own position, so it overrode the positions that had been found.

**Fix.** That start is never after a position, and the topic is read back to it.

**Cost.** A start reads the topic back to its furthest-behind query's last window.

**Test.** `TestAKafkaExportFitsItsTopicAndFindsWhereThatEnds` in cmd/gridline.
