# An import believes some wrong units

**Open.**

**Found by** a review of the documents, and an independent test of the fixes to imports.

**How it showed.** Knots that are stated as mph are stored 13% too low. Any unit is believed of vehicles that report every two minutes. Speeds 3.6 times too low pass with a row every 5 seconds and a new position every 10.

**Cause.** [The check](import-believed-a-wrong-unit.md) needs a factor of 1.4, and steps of up to a minute, since bends and stops make longer ones look slow. Three quarters of the steps must also look too slow, and steps to a repeated position count in the total.

**Options.** Closer limits would refuse good files. Matching the positions to roads would give true distances.

**Test.** `TestKnotsAreNotTakenForMilesAnHour`, `TestAWrongUnitShowsEvenIfVehiclesReportSeldom` and `TestAWrongUnitShowsEvenIfPositionsRepeat` in internal/importer.
