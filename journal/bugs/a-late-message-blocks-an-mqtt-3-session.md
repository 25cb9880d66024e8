# A late message blocks an MQTT 3.1.1 client that keeps its session

**A limit.**

**Found by** a reading of the documents, which give it as a limit.

**How it showed.** The station hangs up on a message that is not saved. The client reconnects, sends it first again, and gets no acknowledgement for those behind it.

**Cause.** In that version a PUBACK cannot say no, and a PUBACK means saved.

**Rejected.** These were thought through, and not built. Acknowledging the message would call an unsaved reading saved. Acknowledging only the later ones leaves it in the client's window for good, so the client still stops after some twenty late messages, and some clients take a later acknowledgement for that of all.

**Why no fix keeps the promises.** The standard makes a client that keeps its session send every unacknowledged message again, first, and the client may limit how many it leaves unacknowledged.
A server has one packet that ends this, the PUBACK, and the client cannot tell one that means "late" from one that means "saved". A CONNACK that says that no session is present, as a station's always does, obliges a client to drop nothing before version 5.
So with a window of one, either an unsaved reading is acknowledged or nothing more is sent. A larger window fills in any outage that makes as many messages late.

**Test.** `TestALateMessageOfMQTT3IsNeverAcknowledgedAndBlocksNoneOnceItIsDropped` in internal/station/ingest shows what holds.
