# A late message blocks an MQTT 3.1.1 client that keeps its session

**Open.** Hang.

**Found by** a reading of the documents, which give it as a limit.

**How it showed.** The station hangs up on a message that is not saved. The client reconnects, sends it first again, and gets no acknowledgement for those behind it.

**Cause.** In that version a PUBACK cannot say no, and a PUBACK means saved.

**Rejected.** These were thought through, and not built. Acknowledging the message would call an unsaved reading saved. Acknowledging only the later ones leaves it in the client's window for good, so the client still stops after some twenty late messages, and some clients take a later acknowledgement for that of all.

**Test.** `TestALateMessageOfMQTT3DoesNotBlockTheNext` in internal/station/ingest, which is expected to fail.
