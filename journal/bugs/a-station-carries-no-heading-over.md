# A query for one direction misses a queue of vehicles that send straight to a station

**A limit.**

**Found by** a reading of the documents, which give it as a limit.

**How it showed.** Many receivers give no heading while they stand. Those readings are in no query for a direction, so a road at a standstill can look `empty`. A vehicle that has always given 0 is taken to face north.

**Cause.** A station saves each reading as it is sent. Only the connectors and the import follow vehicles.

**Rejected.** These were thought through, and not built. A station could remember each vehicle's last heading. But a restart, or the vehicle's change of station, would lose that, so a fault would change what is saved. Filters would no longer be exact over what senders sent, and an id would be used for more than counting a resend once. The group's writer could derive it from the log, which survives faults, but that ends at the group's border, and ids leave it after the resend horizon.

**Why no fix keeps the promises.** A vehicle drives in one group's cells, and then stands just across the border, and sends that to another station. The first group is cut off.
In one run it came eastwards, and in the other northwards. The second group has the same bytes in both, so any heading that it saves is wrong in one, and an acknowledged reading cannot be changed.
To wait would make a healthy group refuse readings for another's fault, and it cannot even know which vehicles the other has seen. To carry headings over only where that happens to work would put a reading
with no heading into a query for one, which the exact filters rule out: a sender could no longer recount an answer from what it sent.

A 0 is no different. A vehicle that has stood with 0 since its feed began sends the same bytes as one that faces north, which an exact filter must count.
One that drives east and states 0 could be told apart, and the GTFS bridge does so. Stations, the Kafka source and the import promise to take a moving vehicle's heading as it is stated.

**Test.** `TestAStationSavesEachHeadingAsItWasSent` in internal/station/ingest, and `TestAVehicleThatHasOnlyEverStoodWithZeroFacesNorthUntilItSaysOtherwise` in internal/model/track, show what holds.
