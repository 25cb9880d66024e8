# A gateway that restarted resolved an alarm that had never fired

Fixed.

**Found by** the author of [the notes of unsaved alerts](an-unsaved-alert-dies-with-its-gateway.md), which caused it, and shown by an independent test.

**How it showed.** A gateway was cut off from everything for 40 s, and then restarted. The webhook got `GridlineNoData` as resolved, and never as firing. Without the restart it got nothing.

**Cause.** The alarm was noted before the webhook had been reached. After a restart it was not posted again, since it might have been false, but it was resolved.

**Fix.** An alarm for a gateway's own blindness is noted only once the webhook has taken the connection, which is also when it can no longer be withdrawn. Every note is then posted again after a restart.
To post all notes again without that would have raised the false alarm.

**Test.** `TestAnAlarmForBeingCutOffOutlastsARestartOnlyIfItHadReachedTheWebhook` in internal/gateway/alert.
