# A replica that hung hid an export's last write from its successor

Fixed. Repeats.

**Found by** an independent test of the clients and connectors.

**How it showed.** A topic's follower was paused, and the export was killed and started again. One window of each query was then in the topic twice.

**Cause.** Kafka tells a consumer only of the messages that all replicas have. The last write was beyond those, and appeared once the follower was dropped.

**Fix.** The export asks for the end of the leader's log, and waits until it can read that far.

**Cost.** Such a start waits for the broker's `replica.lag.time.max.ms`, 30 s by default, as its first write would have.

**Test.** `TestASinkAsksForTheEndOfTheLeadersLog` in internal/kafka holds the request. The effect was seen on two real brokers, which the tests do not start.
