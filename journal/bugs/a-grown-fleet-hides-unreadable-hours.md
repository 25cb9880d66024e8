# A fleet that was added again with more vehicles hid another's unreadable hours

Fixed for bins that had a readable row. **Open** for the others.

**Found by** an independent test of the fixes to imports.

**How it showed.** Cars and buses were imported together, with an hour of the cars unreadable. The buses came again with `--add` and one more bus. The cars' hour then passed for a fully observed, empty road.

**Cause.** [The earlier fix](unreadable-rows-were-forgotten.md) kept a part only if the files had exactly its readings. Files that had more replaced it, and its unreadable rows were forgotten.

**Fix.** Files that are added do not replace a part with readings which has more unreadable rows than they do, unless they mend it. They do so if they correct its readings, or have a reading for each unreadable row and are otherwise like its import.
Without that exception, an independent test found, a second fleet's corrected file was refused, and its repaired one never brought `observed` back.

**What is left.** A part with nothing but unreadable rows is still replaced by any readings of files that share a vehicle with its import. Keeping it too was tried: a fleet's repaired file could then no longer clear its own unreadable time beside other fleets. Files that pass for a mend also clear another fleet's unreadable rows. The store would have to keep whose rows were unreadable.

**Cost.** In a bin that was partly readable, a repaired file that is given with `--add` does not bring `observed` back to 1 if it has also gained or lost rows.

**Test.** `TestUnreadableRowsAreRememberedWhenAnotherFleetComesAgainLarger` and `TestAnAddedFleetsRepairedFileClearsItsUnreadableRows` in internal/importer. `TestANewVehicleDoesNotRepairABinOfWhichEveryRowWasUnreadable` is expected to fail.
