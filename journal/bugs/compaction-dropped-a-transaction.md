# In a compacted topic, the Kafka source could drop a committed transaction

Fixed. Lost data.

**Found by** an independent reading of the connectors.

**How it showed.** In a unit test, a transaction's readings were not sent if some offsets were missing between two fetches.

**Cause.** Any such hole was taken for deleted messages, among which the marker might be.

**Fix.** A hole counts so only if the partition now begins after the cursor.

**Cost.** None.

**Test.** `TestATransactionOutlastsMessagesThatWereCompactedAway` in internal/kafka.
