# `observed` was 1 for seconds whose readings were mostly shed

Fixed. Wrong answer.

**How it showed.** Behind a narrow uplink, 20% of the readings of a fleet whose clocks were 4 s ahead were counted, and `observed` was 1. In a quiet district it was 1 for seconds that lacked nearly all their readings.

**Cause.** A leader threw away the counts for seconds that had not begun. A router attributed only every 16th shed reading of a large batch to its group.

**Fix.** Every shed reading counts, for its own group and second.

**Cost.** Shedding a reading now costs finding its cell and its owner.

**Test.** `TestEveryShedReadingCountsForItsOwnGroupAndSecond` in internal/station.
