# Rows without a vehicle passed for repeats

**Found by** an independent test that imported one file in many spellings.

**How it showed.** With the vehicle's column empty, one of 17 rows was missing from history, whose `observed` was 1.

**Cause.** All such rows have one id, so two vehicles at the same time and position were taken for a reading and its copy.

**Fix.** The command lists the rows without a vehicle. One that is like another may be a copy or not, so it counts as unreadable, and lowers `observed`.

Since 0.10.0 only one with the same speed is like another, and the others all count. An id made from the speed would have done that for replays too, but would change the fingerprints of earlier imports.

**Rejected.** Leaving out every row without a vehicle. That would lose many good readings for a rare coincidence.

**Test.** `TestRowsWithoutAVehicleDoNotPassForRepeats` in internal/importer.
