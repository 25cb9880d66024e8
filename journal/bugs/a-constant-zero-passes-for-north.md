# A vehicle that always gives a heading of 0 counts as northbound

Fixed in the Kafka source and the import, once it has come 20 m. **Open** until then, and for vehicles that report less often than every 5 s, or send straight to a station. Wrong answer.

**Found by** a reading of the documents, which gave it as a limit.

**How it showed.** A device that writes 0 for no heading was in the queries for north, wherever it drove.

**Cause.** Only the GTFS bridge compared a moving vehicle's 0 with the way covered.

**Fix.** The source and the import do so too, for a vehicle that has never stated another heading.

**Wrong guess.** That any step will do. The tutorial's vehicles report once a minute and turn round in between, and true zeros were overruled. A step now has to be too short for a turn.

**What is left.** Until a vehicle has come 20 m, its readings are those of one that faces north and whose position wanders. The import could look ahead, and does not. A restarted source begins afresh.
Stations [follow no vehicle](a-station-carries-no-heading-over.md).

**Cost.** An import with any heading of 0 goes through its bins in turn to complete headings.

**Test.** zero_test.go in internal/model/track, where `TestAVehicleThatAlwaysGivesZeroDoesNotFaceNorthInItsFirstMetres` is expected to fail.
