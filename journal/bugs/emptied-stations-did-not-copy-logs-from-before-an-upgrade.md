# Emptied stations did not copy the logs from before an upgrade

Fixed. Hang.

**How it showed.** An independent test of the operator's tools emptied three stations in turn just after an upgrade from 0.7.0. All 800 resends stayed `unknown`.

**Cause.** Such a log was fetched only until it was settled.

**Fix.** A voter that lacks it fetches it until the resend horizon has passed, and is not healthy meanwhile.

**Cost.** The third voter fetches it too. If no voter has it, they are unhealthy for the rest of the horizon.

**Test.** `TestDisksThatAreEmptiedInTurnAfterAnUpgradeStillAnswerResends` in internal/upgrade/oldlog.
