# Digests expired within a long resend horizon, and a restart never ended

Fixed. Hang.

**How it showed.** In an independent test of the stations, `resend_horizon_s` was an hour and `retention_s` 30. A restarted station stayed at 503, "copying the log of epoch 1", until that epoch had left the horizon.

**Cause.** A station checks its log against the digests throughout the horizon, and waited for some that had expired with their frames, and that nobody would fetch.

**Fix.** Digests are kept and fetched for the longer of the two. It costs 32 bytes a second for each group.

**Test.** `TestStationsRestartPromptlyWithAResendHorizonBeyondTheRetention` in internal/station.
