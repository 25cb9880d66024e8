# A Kafka export could not write to a topic with a lowered message limit

Fixed. A crash at every start.

**Found by** an independent test of inputs like those of public bug reports.

**How it showed.** With `max.message.bytes` of 64 KiB and a network of 5,000 segments, the export exited with `MESSAGE_TOO_LARGE`.

**Cause.** Kafka holds a whole batch to that limit, and the library's batches have up to 1 MB.

**Fix.** The export asks for the topic's limit. If it may not, and a batch is refused, the error says which right or setting is needed.

**Test.** `TestAKafkaExportFitsItsTopicAndFindsWhereThatEnds` in cmd/gridline.
