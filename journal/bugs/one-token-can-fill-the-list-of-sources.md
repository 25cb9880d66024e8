# One token can fill the list of sources

Fixed. Security. No count is wrong.

**Found by** an independent test of [the leases](a-dead-source-looks-like-an-empty-road.md), which caused it.

**How it showed.** A token that could only send renewed 300 leases once each. Every answer then had `silent_stations` 256, also after the token was revoked. Further names got 204, and a GTFS bridge that started then was not listed.

**Cause.** Any sender could name any number of sources, and the cluster did not note who did.

**Fix.** A source keeps the name of the token that first renewed it. A token may have no more sources than it leaves free, and half of a heartbeat's renewals. A source for which there is no room gets 409, and says so.
The status names each source's token, so one line of the manual forgets all of a revoked token's. Until then they mark answers, as they must: see the first option below.

**Cost.** One token has at most 128 sources. Renewals and the cluster's row have its name.

| option | why not |
|---|---|
| Forget a token's sources when it is revoked | A real source whose token is revoked or expires would look like empty roads. |
| A right of its own for leases | Sources with the tokens that they have now would hold none. |

**Test.** `TestOneTokenLeavesRoomForTheSourcesOfOthers` in cmd/gridline. `TestOneTokenFillsNeitherAHeartbeatNorTheListOfSources` and `TestASourceIsToldIfTheClusterHasNoRoomForIt` in internal/station.
