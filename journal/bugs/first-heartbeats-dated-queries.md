# A new leader dated queries by the first heartbeats that it read

Fixed. Hang.

**How it showed.** In the simulation, a new leader read heartbeats that had waited 5 s in a cut, from stations that had died since, and acknowledged queries with first windows 4 s in the past. An independent review then found the opposite: if two stations with clocks an hour ahead were the first to reach a new leader, a query that waited for it had no window for an hour.

**Cause.** The leader [took the stations' time](the-centres-clock-dated-queries.md) from one heartbeat each, of whichever stations it had heard. It doubted an early time only in the first 2 s of its term, and trusted that by then every station would have sent another.

**Fix.** A time that the leader's own clock contradicts dates queries only when most of the stations that say it have kept their offsets for three heartbeats. Heartbeats that have waited arrive together, so they do not. Unless those stations are most of all, the others also get 3.5 s to find the leader.

**Cost.** A new leader whose own clock is wrong holds requests for about 2 s longer. One that has only old heartbeats answers 503 to new queries. A new leader that hears none but stations with the same wrong time still follows them, since that looks just like a centre with a wrong clock.

**Test.** `TestHeartbeatsThatWaitedInACutDateNoQuery` and `TestTwoWrongStationsThatANewLeaderHearsFirstDateNoQuery` in internal/coordinator.
