# A merger that was cut off went on with the old map

Fixed in 0.11.0. One fault and an edit cost every segment its bins, and made alerts flap.

**Found by** independent tests of history and of road networks, which cut one merger off from the coordinators and then put a map.

**How it showed.** 20 of 53 windows were on the old map, at random. A new street's one jam fired 14 times. Every bin until the end of the cut stayed `incomplete`, without a notice.

**Cause.** Nobody compared a table or a file with the map that the coordinators name. The gateway took the first complete table. The partner saw a file's name and wrote nothing, and the reader then dropped the additions, which had the new map. A step's `network_version` came from the view, and not from its bins.

**Fix.**
- A piece says when its map was put. The gateway takes only the latest map that its view or any merger has named for the window, and keeps one table for it.
- A merger reads the headers of the files that were written since a map changed, and makes a bin again that has an outdated map. Readers prefer the copy with the named map.
- A bin that has only the old map, as 0.10.0 left them, takes its additions from the new one by the segment's id. So it is whole. A step states the version of the bins that were read.

| option | |
|---|---|
| Hold an old map's table, and use it when the patience ends | Keeps answers through a second fault, but breaks `since_ms` and ends alerts on new streets. |
| Drop tables that differ from the gateway's view | A gateway that is cut off would have only gaps. |
| Put the versions in the file's name | A new format, and no help for stored files. |
| Have the partner tell a merger that it is behind | Fails when the same cut parts the two. |
| Remove the outdated file | After a map is put back, each merger could remove the other's. |

**Cost.** If the only live merger has missed a put, its windows are gaps. Each file that is written after a change of map has its header read once by each merger. A day with two maps for one bin gets no sums, and is read from its bins.

**Tests.** `TestAWindowHasTheLatestMapThatIsNamedForItWhoeverIsCutOff` in internal/gateway/httpapi, `TestBinsThatACutOffMergerWroteWithTheOldMapAreMadeAgain` in internal/merger, and the two `TestABinWithAnOutdatedMap…` in internal/history.
