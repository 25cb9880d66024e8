# A fleet that was added again with more vehicles hid another's unreadable hours

**Found by** an independent test of the fixes to imports.

**How it showed.** Cars and buses were imported together, with an hour of the cars unreadable. The buses came again with `--add` and one more bus. The cars' hour then passed for a fully observed, empty road.

**Cause.** The store knew how many of a part's rows were unreadable, but not whose. So the import guessed whether further files had repaired them.

**Tried.** Going by the numbers of rows and by shared vehicles. A part with nothing but unreadable rows was still replaced, and so was one for which another fleet had just as many rows.

**Fix.** A part keeps the sum of the hashes of those rows' vehicles and times. Files that are added replace it only if their own unreadable rows, alone or with their new readings, have the same sum.
Parts of earlier versions have none, and are judged as before.

**Cost.** A number in each part that has unreadable rows. With `--add`, a repaired file does not bring `observed` back in a bin where it has also gained or lost rows, or whose vehicles were what could not be read. That takes `--covers`.

**Test.** `TestANewVehicleDoesNotRepairABinOfWhichEveryRowWasUnreadable`, `TestAnotherFleetWithAsManyRowsDoesNotPassForARepair` and `TestAnAddedFleetsRepairedFileClearsItsUnreadableRows` in internal/importer.
