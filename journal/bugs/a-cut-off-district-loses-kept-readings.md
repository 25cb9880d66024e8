# A cut-off district loses readings in spite of later graces

**Open.** It costs readings that were never confirmed. It was called a limit for a time, as the last paragraphs say.

**It was open** under surges that fill its uplinks. The readings were never called saved.

**How it showed.** In [runs with a district's link cut](../cabinets.md) under surges, readings that nobody sent again were dropped.

**Cause.** A station kept them only in memory, and only the first million. It hands them on behind live readings, so full uplinks hold them past the last grace.

**Fixed.** They are now in a queue on disk too, so they outlive a restart, and the bound is 16 million. One that its sender gets saved through the same station is dropped from the backlog.
That costs a station that cannot reach a group a synced file in each round, and puts those vehicles' ids on its disk.

**What is left.** Kept readings still have no share of an uplink that live ones fill. That was not tried. The test with surges has since passed 3 runs of 3, and had failed 4 of 9.

**Test.** `TestWhatACutOffStationHasKeptOutlivesItsRestart`, `TestACutOffStationKeepsMoreThanItsMemoryHolds` and `TestAKeptReadingIsDroppedOnceItsSenderHasSavedIt` in internal/station.
`TestADistrictThatIsCutOffUnderSurgesLosesNoReadingWithLaterGraces` in cmd/gridline-lab is expected to fail, but depends on real time and so may pass.

**Why it was called a limit.** Those readings were `unknown`, so their senders still have them. `TestADistrictThatIsCutOffUnderSurgesLosesOnlyReadingsThatItCalledUnknown` holds that.

**Open again.** A share of the uplink was never tried. `TestAStationThatWasCutOffHandsOnItsReadingsBesideASurge` in internal/station is expected to fail: 1 of 300 kept readings is saved, and all are without the surge. It is simulated, so it stands in for the test that depended on real time.
