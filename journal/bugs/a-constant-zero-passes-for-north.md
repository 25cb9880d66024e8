# A vehicle that always gives a heading of 0 counts as northbound

**Open.** Wrong answer.

**Found by** a reading of the documents, which gave it as a limit.

**How it showed.** A device that writes 0 for no heading is in the queries for north, wherever it drives.

**Cause.** Stations, the Kafka source and the import take a moving vehicle's heading as it is stated. Only the GTFS bridge compares it with the way covered. Doing that in the source and the import was not tried.

**Test.** `TestAVehicleThatDrivesEastAndAlwaysGivesZeroDoesNotFaceNorth` in internal/model/track, which is expected to fail.
