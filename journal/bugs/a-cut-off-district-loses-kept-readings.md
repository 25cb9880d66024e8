# A cut-off district loses readings in spite of later graces

**Open.** The readings were never called saved.

**How it showed.** In [runs with a district's link cut](../cabinets.md) under surges, readings that nobody sent again were dropped.

**Cause.** A station keeps them only in memory, and only the first million. It hands them on behind live readings, so full uplinks hold them past the last grace.

**Why it is open.** It needs a queue on disk, and a share of the uplink for it. Neither was tried, nor was dropping what senders resend.

**Test.** `TestWhatACutOffStationHasKeptOutlivesItsRestart` in internal/station is expected to fail. It shows the first cause only.
`TestADistrictThatIsCutOffUnderSurgesLosesOnlyReadingsThatItCalledUnknown` in cmd/gridline-lab allows the second.
`TestADistrictThatIsCutOffUnderSurgesLosesNoReadingWithLaterGraces` beside it does not. It is expected to fail, but depends on real time and so may pass.
