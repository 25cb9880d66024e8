# Wrong clocks in two groups outvoted a station's right one

Fixed. A wrong final status.

**How it showed.** An independent test of the pair protocol set one machine's clock an hour ahead. No group had two wrong clocks, yet a station on another machine called 30 to 70 fresh readings `expired`.

**Cause.** A station takes one median over the peers of all its groups, and spares are not heard. The stations' time, which the coordinator gives, had a vote only against the station's own clock.

**Fix.** While the two agree, and the coordinator was heard as lately as the peers, a peer that contradicts both has no vote. Without coordinators the median stands, but the station does not trust it enough to call a reading `expired` or to cut a log.
One more vote for the stations' time was rejected: three wrong peers would still win. So was going by an old confirmation: on a suspended machine both clocks stand still.

**Cost.** Without coordinators, an outvoted station is unhealthy, and may lose its leads. A wrong clock that most stations share is no longer corrected by right peers.

**Test.** `TestWrongClocksInTwoOfAStationsGroupsDoNotOutvoteItsRightOne` and `TestAStationThatIsOutvotedWithoutCoordinatorsCallsNoRecentReadingExpired` in internal/station.
