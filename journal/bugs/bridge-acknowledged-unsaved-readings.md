# A station acknowledged readings to an MQTT 3.1.1 bridge that it had not saved

Fixed. Lost data.

**How it showed.** An independent review bridged Mosquitto to a station with QoS 1, and restarted two of three stations inside the grace. The broker got 10 PUBACKs, and none of the readings was counted. The same happened with no fault, to readings that were 2 s old.

**Cause.** Before version 5 a PUBACK cannot say no, and a bridge cannot drop a message. So that one late message would not block the rest, a station acknowledged whatever a bridge sent.

**Fix.** A station hangs up on such a bridge at its first message with QoS 1 or 2, and logs the two settings that would work: QoS 0, or `bridge_protocol_version mqttv50`. Only its notices under `$SYS/`, which hold no readings, are still acknowledged.

**Cost.** Such bridges deliver nothing until they are reconfigured.

**Test.** `TestABridgeThatCannotBeToldOfARefusalGetsNoAcknowledgement` in internal/station/ingest; with a real broker, `TestAMosquittoBridgeDeliversPastBadAndLateMessages` in cmd/gridline.
