# A new leader dated queries by the first heartbeats that it read

Fixed. Hang.

**How it showed.** In the simulation, a new leader read heartbeats that had waited 5 s in a cut, from stations that had died since, and acknowledged queries with first windows 4 s in the past. An independent review then found the opposite: if two stations with clocks an hour ahead were the first to reach a new leader, a query that waited for it had no window for an hour.

**Cause.** The leader [took the stations' time](the-centres-clock-dated-queries.md) from one heartbeat each, of whichever stations it had heard. It doubted an early time only in the first 2 s of its term, and trusted that by then every station would have sent another.

**Fix.** A time that the leader's own clock contradicts dates queries only when most of the stations that say it have kept their offsets for three heartbeats. Heartbeats that have waited arrive together, so they do not. Unless those stations are most of all, most of the centre's clocks must say it too.
The leader's clock may be wrong in the same way as those of the only stations that it hears. So even a time that it shares needs most stations, or most of the centre, or else most of the nodes that are alive once all have had time to report.

**Cost.** A new leader holds requests until most stations or most of the centre have reported, or for 1.65 s. One whose own clock is wrong holds them for about 2 s longer. One that has only old heartbeats answers 503 to new queries. So does a new one if the centre's clocks are wrong and half of the stations are down.

**Test.** `TestHeartbeatsThatWaitedInACutDateNoQuery`, `TestTwoWrongStationsThatANewLeaderHearsFirstDateNoQuery`, `TestANewLeaderFollowsAMinorityOfStationsOnlyIfTheCentreAgrees` and `TestALeaderThatSharesTheWrongClockOfTheOnlyStationsThatItHearsDatesNoQuery` in internal/coordinator.
