# An overloaded station's MQTT refusal had no status

Fixed. Other.

**Found by** an independent check of clients' records.

**How it showed.** A refusal had an `error` and no statuses, so a client of version 3.1.1 that followed the documents dropped good readings.

**Cause.** The message was refused before it was decoded.

**Fix.** Such a refusal has one `shed`, which stands for all the message's readings.

**Cost.** None.

**Rejected.** A new field would not reach the clients that exist.

**Test.** `TestAMessageThatThereIsNoTimeToDecodeIsRefusedAsShed` in internal/station/ingest.
