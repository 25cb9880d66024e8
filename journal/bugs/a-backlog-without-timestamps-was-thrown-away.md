# A Kafka backlog without timestamps was thrown away

Fixed. Loss, in 0.9.0.

**Found by** a test against what producer libraries really write.

**How it showed.** 15,000 old readings were followed by 1,000 within the last grace, all with a timestamp of -1. The source reported 16,000 as too old, and the final answer was `empty`.
After a restart on such a topic, standing vehicles waited for ever for a look-up that the broker refused.

**Cause.** The source asked the broker for the first message since some time, and skipped to it, or to the end. That takes every timestamp to be no earlier than its readings.

**Fix.** The answer only orders the work. What seems too old is read by a reader of its own, from its end backwards in pieces that double. It was all in the topic at the jump, so one last grace later
none of it can be saved, and the rest is given up. If the timestamps are far later than the readings, the whole backlog is read so. [No reading waits](../headings.md) for a look-up any more.

**Rejected, untried.**

- Trusting the timestamps if those of the first fetch look right. Several producers share a partition.
- A binary search over the readings' own times. A supplier that sends old readings again breaks their order.
- Reading the whole backlog oldest first. A week of old messages would use up the grace of the last minutes.
- Trusting `LogAppendTime`. A broker's clock can be wrong too, and it would be a second path.

**Cost.** A new group reads a topic's past for up to the last grace and 10 s, and its lag shows that. If a backlog without timestamps cannot be sent in time, it is the oldest readings that are lost, where oldest first might have saved more.

**Test.** `TestAKafkaBacklogIsSavedWhateverItsTimestampsAre` in cmd/gridline, and skipped_test.go in internal/kafka.
