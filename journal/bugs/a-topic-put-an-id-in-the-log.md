# A vehicle's id went into a station's log

Fixed. Security.

**Found by** an independent test of rights and limits.

**How it showed.** A vehicle published an invalid reading to a topic that ended in its id, and the station logged the topic.

**Cause.** Two log lines had the topic.

**Fix.** Neither has it. The detail still says when a topic is wrong.

**Cost.** An operator finds the sender by its address and token.

**Test.** `TestNoTopicIsLoggedSinceItMayNameAVehicle` in internal/station/ingest.
