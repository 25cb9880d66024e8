# After every clock had stepped back by 8 s, 48 windows were `incomplete`

Partly fixed. Late answers.

**How it showed.** With real processes. The guarantees say that such a step costs twice its length.

**Cause.** A merger kept its old offset for up to two periods of 30 s, and meanwhile gave up each window before its frames were due.

**Fix.** It drops the old offset at once when its own clock has stepped back and a frame shows that the stations' have too. The same run then had 4 such
windows.

Still open: if only the stations' clocks step back, it cannot tell that from frames that waited, and its time goes back by only a second in every half hour. Until its own clock is set back too, or it is restarted, a query whose patience is shorter than the step is `incomplete`. Left to try: send the leader's own time with each frame, beside a measure of the link's delay.

**Cost.** None.

**Test.** `TestAMergersEstimateGoesBackAtOnceOnlyIfItsOwnClockAndTheStationsDo` in internal/platform/clustertime. `TestAMergersEstimateGoesBackIfOnlyTheStationsClocksDo` there is expected to fail.
