# Rows without a vehicle passed for repeats

**Found by** an independent test that imported one file in many spellings.

**How it showed.** With the vehicle's column empty, one of 17 rows was missing from history, whose `observed` was 1.

**Cause.** All such rows have one id, so two vehicles at the same time and position were taken for a reading and its copy.

**Fix.** The command lists the rows without a vehicle. One that is like another may be a copy or not, so it counts as unreadable, and lowers `observed`.

**Rejected.** Leaving out every row without a vehicle. That would lose many good readings for a rare coincidence.

**Test.** `TestRowsWithoutAVehicleDoNotPassForRepeats` in internal/importer.
