# An import refused good files

Fixed. Other, from an earlier fix; in no release.

**How it showed.** An independent test of the fixes to imports and memory had three kinds refused: a folder with a file for each bus, of which one was parked; right speeds with rounded or stale positions; and a file near a folder with `readings.metadata.json`.

**Cause.** The wandering of a parked vehicle's position passed for driving. Only the steps in which a position changed were held against the speeds. Any `*.metadata.json` made an Iceberg table.

**Fix.** A file's zeros are judged by themselves only if its vehicles get somewhere. Creeping says nothing of the unit, and steps without a change of position count against speeds that seem too low. Only Iceberg's numbered names mark a table.

**Cost.** A file of zeros with under 500 m of driving is judged only with the others. Speeds that are too low pass if the positions are stale.

**Rejected.** Pointing to `--trust-speeds`, which users would then always give.

**Test.** `TestTheFileOfAParkedVehicleIsNotTakenForBroken` and `TestPositionsThatAreRenewedLessOftenThanSpeedsDoNotContradictThem` in internal/importer, and `TestOtherMetadataDoesNotMakeATable` in internal/readfile.
