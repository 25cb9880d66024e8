# A merger took 4 kB for every cell at its start, whatever its memory limit

Fixed. Crash.

**How it showed.** With 247,000 cells and a limit of 800 MB, both mergers took 1,200 MB, or died as they started.

**Cause.** The live builder reserved room for 100 readings in every cell.

**Fix.** It reserves at most a twentieth of the limit, and grows if more readings come. Each cell still takes up to 500 bytes, so a merger that has under three times that stops as it starts, and says how much it needs.

**Cost.** A small merger's first busy second can be slower. The largest city, of 4 million cells, needs mergers of 6 GB.

**Test.** `TestABuilderOfManyCellsReservesOnlyItsShareOfTheMemory` and `TestAMergerWhoseMemoryCannotHoldTheCitysCellsStopsAndSaysSo` in internal/merger.
