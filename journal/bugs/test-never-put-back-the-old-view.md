# The test of borrowed views never put back the old view

Fixed. Faulty test.

**How it showed.** A new test that shared its steps passed without its fix. Every station started from the newest view.

**Cause.** It named the folder in the disk's image without the final slash, and so replaced nothing. Only its other half, with an emptied disk, tested anything.

**Fix.** It names the folder rightly.

**Cost.** None.

**Test.** `TestAStationWhoseViewIsMissingOrOutOfDateBorrowsOne` in internal/lab/sim.

**Since.** In [0.8.0](../three-or-five.md) no node starts without a leading coordinator. Saved views, saved tokens and their tests are gone. `TestACityThatRestartsBeforeItsCoordinatorsWaitsAndThenRecovers` in internal/lab/sim has the scenario.
