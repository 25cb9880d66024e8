# A vendor's outage within the files is imported as an empty road

**Open.**

**Found by** an independent test of an office's work.

**How it showed.** Files with steady traffic lack 20 hours. Those are `empty`, and fully observed.

**Cause.** Only a pause of 23 hours is left missing.

**Options.** The rows do not tell an outage from a night or a Sunday without service. Importing the files on each side of it apart leaves it missing.

**Test.** `TestAnOutageOfTwentyHoursInSteadyTrafficIsNoEmptyRoad` in internal/importer.
