# With the centre's clocks ahead, a new or changed query was silent for as long

Fixed. Hang.

**How it showed.** The clocks of all nodes but the stations were an hour ahead. A query that was made during a failover, or while one of three stations was down, was acknowledged with a `first_end_ms` an hour away. Putting the clocks right did not help.

**Cause.** The leader's estimate follows the centre's clocks until three stations report, and the first window was taken from it for good.

**Fix.** Queries are dated by a time that the stations back: the estimate if their median agrees with it, or else the time of two that agree, or else the last such time, carried forward. A new leader waits up to 3.5 s for that before it serves requests, and then refuses queries until it has it. A time that its own clock contradicts needs [more than one heartbeat](first-heartbeats-dated-queries.md).

**Cost.** A leader that has heard no station in its term, or only one that disagrees with the centre, answers 503 to new and changed queries. Its first requests wait for one station's heartbeat.

**Test.** `TestAQueryIsDatedByTheStationsHoweverFewAreLeft` and `TestALeaderThatHasHeardNoStationDatesNoQueryAndGivesGatewaysNoTime` in internal/coordinator.
