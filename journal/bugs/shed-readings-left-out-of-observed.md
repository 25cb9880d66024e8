# `observed` was 1 for seconds whose readings were mostly shed

Fixed. Wrong answer.

**How it showed.** Behind a narrow uplink, 20% of the readings of a fleet whose clocks were 4 s ahead were counted, and `observed` was 1. In a quiet district it was 1 for seconds that lacked nearly all their readings.
It was also 1 for readings that were shed just before a change of leader.

**Cause.** A leader threw away the counts for seconds that had not begun, and kept the others in memory until their second had ended. A router attributed only every 16th shed reading of a large batch to its group, and told a leader only once.

**Fix.** Every shed reading counts, for its own group and second. A leader logs the counts in every round. A router keeps them until 2.5 s after their second's grace, and repeats them whenever its leader changes.

**Cost.** Shedding a reading now costs finding its cell and its owner. While readings are shed, each round has a small log entry for each open second, and `Forward` has a new field.
A count that was logged and is then repeated counts twice, so `observed` is too low for the seconds that are open at a change of leader.

**Test.** `TestEveryShedReadingCountsForItsOwnGroupAndSecond`, `TestAShedReadingIsUnobservedAfterAChangeOfLeader` and `TestNoWayOfLosingALeaderLosesACountOfShedReadings` in internal/station.
