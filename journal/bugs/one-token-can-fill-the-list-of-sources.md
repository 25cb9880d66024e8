# One token can fill the list of sources

**Open.** Security. No count is wrong.

**Found by** an independent test of [the leases](a-dead-source-looks-like-an-empty-road.md), which caused it.

**How it showed.** A token that could only send renewed 300 leases once each. Every answer then had `silent_stations` 256, also after the token was revoked. Further names got 204, and a GTFS bridge that started then was not listed.

**Cause.** Any sender may name a source, the cluster does not note who did, and only `gridline forget` removes one. Such a token can mark answers by late readings too, but that ends with the token.

**Mended in part.** A source for which there is no room gets 409, and says so. The leader logs each new name.

| option | why not |
|---|---|
| Forget a token's sources when it is revoked | A real source whose token is revoked or expires would look like empty roads. |
| A right of its own for leases | Sources with the tokens that they have now would hold none. |
| A limit for each token | It would leave room for others, but not end the marks. It needs the token in renewals and in the cluster's row, and was not built. |

**Test.** `TestASourceIsToldIfTheClusterHasNoRoomForIt` in internal/station. `TestOneTokenLeavesRoomForTheSourcesOfOthers` in cmd/gridline is expected to fail.
