# After a table was cut short, a gap covers a window that some segments have

**Open** for a deleted query, and for streams and exports to Kafka. Fixed for a file whose network has a newer map.

**Found by** an independent test of the clients.

**How it showed.** An export ended after 200 of 528 segments. The query was then deleted, or its map changed and five minutes passed. After `--resume` those 200 had both an answer and a gap for that window.

**Cause.** Rows were known only by their place in one version of the map. The gap came on a later map, or for a deleted query with no segments at all.

**Fix.** A resumed file has the ids of the cut table's segments, and cuts that window from their gaps. It costs the memory of those ids.

**What is left.** A deleted query's gap is one row, and the gateway may no longer have its map. Cutting the window from it would leave the other segments with neither answer nor gap, which is worse.
The clients and the export to Kafka keep no ids, so they still repeat that window as a gap on a newer map.

**Test.** `TestAGapOnANewerMapLeavesOutTheRowsOfATableThatWasCutShort`, and the marked `TestADeletedQuerysGapLeavesOutTheRowsOfATableThatWasCutShort`.
