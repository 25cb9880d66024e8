# One message of over 256 KiB cut off a whole fleet's MQTT bridge

**Found by** an independent test of the clients and connectors.

**How it showed.** One device published 300 kB to a Mosquitto that was bridged as the documents say. The station hung up, and 6 s of all devices' readings were lost. A retained message did so at each reconnection.

**Cause.** Any oversized packet ended the connection, and only version 5 can be told the limit.

**Fix.** Before version 5, an oversized message with QoS 0 is skipped as it arrives, and counts as `invalid`. Its bytes count against the token's rate. With QoS 1 or 2 the station hangs up, as for any message that is not saved.

**Rejected.** Asking for version 5 in the documents leaves existing bridges as they are.

**Test.** `TestAnOversizedMessageWithQoS0CostsABridgeNoOther` in internal/station/ingest.
