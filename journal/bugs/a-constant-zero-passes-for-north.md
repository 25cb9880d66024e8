# A vehicle that always gives a heading of 0 counts as northbound

Fixed in 0.10.0. Wrong answer. What follows first is the state of 0.9.0.

**Found by** a reading of the documents, which gave it as a limit.

**How it showed.** A device that writes 0 for no heading was in the queries for north, wherever it drove.

**Cause.** Only the GTFS bridge compared a moving vehicle's 0 with the way covered.

**Fix.** The source and the import do so too, for a vehicle that has never stated another heading.

**Wrong guess.** That any step will do. The tutorial's vehicles report once a minute and turn round in between, and true zeros were overruled. A step now has to be too short for a turn.

**What is left.** Until a vehicle has come 20 m, its readings are those of one that faces north and whose position wanders. The import could look ahead, and does not. A restarted source begins afresh.
Stations [follow no vehicle](a-station-carries-no-heading-over.md).

**Cost.** An import with any heading of 0 goes through its bins in turn to complete headings.

**The end.** A 0 from a vehicle that stands, or has stated no other heading, is [taken for none](../headings.md) until its way bears it out, however seldom it reports. Answers count such a reading in `without_heading`.
A vehicle that really sets off due north pays with its first 20 m. An import spares it that, if no vehicle of its files drives elsewhere with nothing but 0.
At a station, and in the Go and Python senders, a 0 is the sender's own word.

**Test.** `TestAVehicleThatAlwaysGivesZeroDoesNotFaceNorthInItsFirstMetres` and `TestAVehicleThatAlwaysGivesZeroDoesNotFaceNorthHoweverSeldomItReports` in internal/model/track, and `TestAColumnOfZerosIsNotBelievedOfVehiclesThatDrive` in internal/importer.
