# Stations were healthy for a second after `forget`, before its seconds were settled

Fixed. Lost data.

**How it showed.** An independent test forgot the station that a power cut had killed, saw 200 everywhere, and at once gave another member a new disk. The group's last seconds stayed `incomplete`.

**Cause.** The members were excused from waiting for the close until the coordinator's next tick.

**Fix.** `forget` and a ban have every group with an excuse decided at once.

**Cost.** None. The news still takes one commit to reach the stations.

**Test.** `TestStationsWaitForTheCloseThatForgettingAMemberAllows` in internal/station.
