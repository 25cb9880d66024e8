# A late Kafka feed that was written in transactions looked like empty roads

Fixed. Wrong answer.

**How it showed.** In a unit test of an independent review, a source that had read every committed message still dropped late readings unsent. No station would hear of them, so `observed` would stay 1.

**Cause.** The source sends late readings once it has caught up, which it judged by the partition's high watermark. It reads only committed messages, and a busy producer of transactions nearly always has uncommitted ones before that mark.

**Fix.** The end of a partition is its last stable offset.

**Cost.** None.

**Test.** `TestASourceHasCaughtUpThoughATransactionIsOpen` in internal/kafka.

**Since.** The source of 0.8.0 no longer stops at the last stable offset, so that test went. `TestKafka` in cmd/gridline tries an open transaction on a real broker.
