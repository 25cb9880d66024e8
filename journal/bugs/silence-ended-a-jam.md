# Silence ended a jam

**Found by** independent tests of an office's work and of the documented limits.

**How it showed.** A jam alert was resolved when its GTFS bridge was killed, and when its feed fell 8 s behind in a city with later graces. Senders that a dead station strands, the first seconds of a late feed, and counts that die with a station give the same empty answer. Prometheus's `GridlineStandstill` ended likewise, and whenever its series was absent.

**Cause.** An empty window counted as an empty road unless something that stations measure said otherwise. They can measure only what reaches them.

**Fix.** A jam ends only when traffic is seen to move. Until then a window without readings is missing data, and raises `GridlineNoData`. An empty window that is not final is never `no_traffic`. Prometheus's rule holds itself up through `ALERTS`, and has `GridlineStandstillNoData` beside it.

**Cost.** A road that really empties straight after a jam has both alerts until a vehicle passes. The answers themselves are as before: `observed` still cannot show a source that is down.

**Options.** A detector for each kind of silence would never be complete. Calling every empty window that is not final missing data would raise an alarm for each quiet street of a city with later graces, so those have `no_verdict`. An alert for speeding still ends with a final empty window, and says so, since one fast car would otherwise leave it firing all night.

**Test.** `TestSilenceAfterAJamIsMissingData`, `TestAnEmptyWindowThatMayGrowIsNoEmptyRoadAndNoOutage`, `TestAMapCallsNoRoadEmptyWhileItsReadingsMayStillCome`, `TestPrometheusEndsAStandstillOnlyWhenTrafficMoves`.
