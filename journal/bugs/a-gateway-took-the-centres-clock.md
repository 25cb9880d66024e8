# A gateway that started before the stations gave up an hour of future windows

Fixed. Hang.

**How it showed.** After a power cut the central machine started first, an hour ahead. Subscribers got gaps for windows an hour away. Once the clock was put right they got nothing at all.

**Cause.** A gateway that has heard no seal asks the leader for the time, and the leader had only the centre's clocks. Every window up to that time was settled as a gap.

**Fix.** The leader gives gateways a time only if [the stations back it](the-centres-clock-dated-queries.md).

**Cost.** If the whole centre starts while every station is down, its gateways are not ready, and [give no gaps](no-gaps-until-a-station-reports.md), until a station has reported. The reply to a request for the status has one more field, so an upgraded gateway gets no time from an older leader.

**Test.** `TestAGatewayTakesNoTimeFromALeaderThatNoStationBacks` in internal/gateway/httpapi.
