# Small nodes can run out of memory

**Open,** for stations with under 512 MB, for coordinators, and after a restart with a far lower limit.

**Found by** an independent review of the documented limits.

**How it showed.** 24 default tokens held 5,200 connections with long headers and unfinished bodies, and 72 large bodies came beside them. Stations whose data was limited to 300 or 512 MB died, in all six runs.

**Cause.** A station gave connections at least 512 MiB, and bodies and buffers 128 MiB each, whatever it had. A coordinator's garbage collector knew of no limit.

**Mended.** Connections get half of the memory, with no floor. Below 1 GiB, bodies, buffers, waiting readings and turns at decoding shrink in proportion. With 24 more tokens for the bodies, a station of 512 MB peaks at 291 MB, and one of 1,000 MB at 491 MB, in one run for each of three kinds of body. A coordinator collects its garbage within its memory, which was not measured.

**Cost.** A station with under 1 GiB takes fewer connections: at 512 MiB, 2,621 over HTTP or four times as many streams.

**What is left.** A station of 300 MB still dies of that load. It must have room for a body of 16 MiB, and the reports of invalid readings are charged only after they have been made. A coordinator holds all queries and the audit log, whatever it has. Mergers and gateways hold every query's area, which was admitted under their old limit.

**Test.** `TestASmallNodeTakesNoMoreConnectionsThanItsMemoryHolds` and `TestASmallStationHoldsFewerBodies` pass. `TestOneBodyFitsBesideATinyStationsConnections` in internal/station/ingest shows what is left at a station. The other causes have none.
