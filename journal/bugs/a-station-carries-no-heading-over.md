# A query for one direction misses a queue of vehicles that send straight to a station

**Open.** Wrong answer.

**Found by** a reading of the documents, which give it as a limit.

**How it showed.** Many receivers give no heading while they stand. Those readings are in no query for a direction, so a road at a standstill can look `empty`. A vehicle that has always given 0 is taken to face north.

**Cause.** A station saves each reading as it is sent. Only the connectors and the import follow vehicles.

**Rejected.** These were thought through, and not built. A station could remember each vehicle's last heading. But a restart, or the vehicle's change of station, would lose that, so a fault would change what is saved. Filters would no longer be exact over what senders sent, and an id would be used for more than counting a resend once. The group's writer could derive it from the log, which survives faults, but that ends at the group's border, and ids leave it after the resend horizon.

**Test.** `TestAVehicleThatSendsStraightToAStationKeepsItsHeadingWhileItStands` in internal/station/ingest, which is expected to fail.
