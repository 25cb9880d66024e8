# A merger took 4 kB for every cell at its start, whatever its memory limit

Fixed. Crash.

**How it showed.** With 247,000 cells and a limit of 800 MB, both mergers took 1,200 MB, or died as they started.

**Cause.** The live builder reserved room for 100 readings in every cell.

**Fix.** It reserves at most a twentieth of the limit, and grows if more readings come.

**Cost.** A small merger's first busy second can be slower.

**Test.** `TestABuilderOfManyCellsReservesOnlyItsShareOfTheMemory` in internal/merger.
