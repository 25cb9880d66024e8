# Slow clocks after a power cut hid the outage

Fixed. Wrong answer.

**How it showed.** In an independent review, two members of a group lost power for 20 s, and started with the time at which they had stopped. Nothing was saved for 45 s,
and those seconds were `empty` with `observed` 1, for good. Both stations said that they were healthy. In larger cities such stations also called good readings `early`.

**Cause.** The outage was measured by the clocks of the group's majority, which showed none, and only once in a term. Those clocks then went through the lost seconds, and skipped others when they were set.

**Fix.** Two slow clocks in three look just like one that is fast, so the stations need a witness. They ask the leading coordinator for the time that most of the centre's clocks have reached (`clustertime.Centre`).
A group that is over 4 s behind it counts as down, and so do seconds that its clocks skip. No second is sealed by that time. The systemd units now wait until the clock is set.

| option | why, or why not |
|---|---|
| A slow station goes by the centre's time | It would save readings meanwhile. But a centre that is ahead would then have seconds sealed early, which cannot be undone. |
| A slow station does not start | One slow member costs nothing today, and would then cost a copy. |
| Always believe the centre | A centre on one machine with a wrong clock would make the whole city unobserved. |
| **Believe it only up to the time at which the station's own clock last agreed with it, carried forward** | Chosen. Only a station that starts while the centre is ahead is misled, and it errs on the safe side. |

The first version still called a reading `early` in the second between a station's start and its first sample. It now says `unknown` until then.
And once stations with good clocks had taken a slow group's seats, its road was observed again, while its own station still could not pass a reading on. Such readings now count as refused.

**Tests.** `TestStationsThatStartWithSlowClocksHideNoOutage`, `TestClocksThatGoWrongAtTheCentreLeaveAllObserved`.
