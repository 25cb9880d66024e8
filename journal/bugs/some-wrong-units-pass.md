# An import believes some wrong units

**Open.**

**Found by** a review of the documents.

**How it showed.** Knots that are stated as mph are stored 13% too low. Any unit is believed of vehicles that report every two minutes.

**Cause.** [The check](import-believed-a-wrong-unit.md) needs a factor of 1.4, and steps of up to a minute, since bends and stops make longer ones look slow.

**Options.** Closer limits would refuse good files. Matching the positions to roads would give true distances.

**Test.** `TestKnotsAreNotTakenForMilesAnHour` and `TestAWrongUnitShowsEvenIfVehiclesReportSeldom` in internal/importer.
