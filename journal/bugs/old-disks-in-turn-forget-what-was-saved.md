# Members that get old disks in turn cannot tell which readings were saved

**Open.** Hang. No status or count is wrong.

**How it showed.** An [independent review](../independent-check.md) put an unmarked old copy of each station's folder back, each once `/healthz` of the last said 200.
All 24 readings that had been saved since the copies were made then stayed `unknown` for the rest of their resend horizon.

**Cause.** A member [copies the log](emptied-members-forgot-what-was-saved.md) only if its folder is not the one that the epoch names. An old copy has the same id.
So it is healthy while only one log has those seconds, and the next old disk destroys that.

**Test.** `TestAResendIsSettledAfterAllMembersGetOldDisksInTurn` in internal/station is expected to fail.
