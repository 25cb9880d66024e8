# An MQTT 3.1.1 client that had subscribed to refusals got a PUBACK for readings that were not saved

Fixed. Lost data.

**How it showed.** An independent review published a late reading with QoS 1, after subscribing to `gridline/refusals`. It got the refusal, and then a PUBACK like that of a saved reading.

**Cause.** The documents told such a client to disbelieve a PUBACK that follows a refusal. But its library reports success, and may do so before it hands over the refusal, or with no handler for that at all.

**Fix.** Before version 5, no message that was not wholly saved is acknowledged. The station publishes the refusal and hangs up, as it already did for `unknown` and `shed`.

**Cost.** Such a client must reconnect after each message that is late or invalid, and drop that message. One whose library cannot drop a message must change to version 5, or to QoS 0, with which it gets its refusals and stays connected.

**Test.** `TestMQTT3TellsASubscriberOfARefusalAndDoesNotAcknowledgeIt` in internal/station/ingest.
