# A Kafka export exited if Kafka was down when it started

Fixed. A broken promise.

**Found by** an independent test of the clients and connectors.

**How it showed.** After a power cut the export started before the broker, and ended with "unable to dial". Its help says that it waits.

**Cause.** Only writes waited, and not the search for the topic's end.

**Fix.** That search is repeated while the error is the network's, or one that Kafka calls passing. A refused password or certificate, or a missing topic, still ends the export.

**Test.** `TestKafka` in cmd/gridline, in its part on exports.
