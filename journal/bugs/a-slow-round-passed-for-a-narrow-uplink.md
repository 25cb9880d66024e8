# The Go sender took a long round trip, or slow rounds, for a narrow uplink

**Found by** an independent test of [the fix that caused it](gos-backlog-never-fitted-a-narrow-link.md). It was in no release.

**It showed** with a backlog of a million readings on a wide link, which took 14 s before that fix. With round trips of 600 ms, or with `commit_ms` 1000 and the default `Silence`, it went at a few thousand a second, and over 90% missed a last grace of 40 s.

**The cause.** A ping waits for the station's next round, on top of the round trip. The sender allowed for only the longer of the two, and knew the rounds only from `Silence`. So most pings seemed slow, and the limit stayed near its least.

**The fix.** The allowance is their sum. The round trip is the least that the stream's handshake or any ping has taken. Rounds are taken to be at least the first grace apart, up to their longest of 1 s.

**The cost.** On a narrow uplink, in a city with a first grace of over 500 ms, live readings may wait up to 500 ms longer behind a backlog. A `commit_ms` above both that grace and 500 still needs `Silence`, which the GTFS bridge now sets.

**Test:** `TestAWaitForAStationsRoundIsNotTakenForANarrowUplink`.
