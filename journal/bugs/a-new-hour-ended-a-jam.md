# An hour without a usual speed ended a jam's alert

Fixed. A broken promise.

**Found by** an independent test of road networks.

**How it showed.** At the full hour two alerts were resolved with no reason, while the speed stayed at 2 m/s against a usual 12.

**Cause.** An unknown usual speed counted as 0.01 m/s, so any moving traffic was clear. A lower usual speed ended an alert without a reason too.

**Fix.** An alert that fires goes by the last usual speed that it had. If only a new hour's lower speed ends it, the resolution says so. It costs nothing.

**Test.** `TestANewHoursUsualSpeedEndsNoJamWithoutSayingSo`.
