# One fast clock, or one dead group, made nearly all of a connection's readings late

Fixed. Lost data.

**How it showed.** One vehicle's clock was 4 s ahead, and a bridge saved 9,688 of 90,000 other readings. With 1% of a connection's messages for a dead group, a healthy group counted 255 of 5,940. In a stream, one fast reading in each batch made 15% late.

**Cause.** Such a reading waits for seconds. MQTT messages were settled strictly in order, even with QoS 0, and the socket was not read once 256 or 8,192 were queued. In a stream a whole batch stayed in the window while one of its readings waited.

**Fix.** A message with QoS 0 is not queued, unless its sender has subscribed to refusals. Any other is overtaken once it has waited for 400 ms, though never by the newest message: `mosquitto_pub -l` takes that one's acknowledgement for all, and leaves. A batch weighs only as much as its readings that still wait.

**Cost.** MQTT acknowledgements can come out of order. Clients match them by packet id.

**Test.** `TestMessagesWithQoS0DoNotWaitForEachOther`, `TestAMessageThatWaitsLongIsOvertakenButNotByTheNewest` and `TestAFewReadingsThatWaitDoNotFillAStreamsWindow` in internal/station/ingest.
