# A later copy replaced a delayed reading

Fixed. Wrong answer.

**How it showed.** An independent check sent copies with another class after the readings had been acknowledged in a later grace. Around a hand-over whose old epoch was stalled, the copies stood. Nothing was lost or counted twice.

**Cause.** Of two copies, the one with the earlier second of arrival stands, and a writer logs in its oldest open second. The new epoch took arrivals by the clock, while the old one still had earlier seconds open.
A switch did the same, if the backup had not yet taken the seal of a second that the writer had closed.

**Fix.** A writer takes delayed readings only once the epochs before its own have sealed their last seconds, and never in a second before one that has some in its log. Neither needs a clock.
A fenced epoch may never report its last seal, and waiting for its close would stop the later graces while a member is dead. So there the clocks divide the time, at the old mark.
If they differ, and the fenced writer runs on and lags, a copy that is sent within that difference can still stand.

**Test.** `TestACopyThatIsSentAfterTheAckNeverReplacesADelayedReading` in internal/station.
