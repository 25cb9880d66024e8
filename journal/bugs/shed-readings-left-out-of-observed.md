# `observed` was 1 for seconds whose readings were mostly shed

Partly fixed. Wrong answer.

**How it showed.** Behind a narrow uplink, 20% of the readings of a fleet whose clocks were 4 s ahead were counted, and `observed` was 1. In a quiet district it was 1 for seconds that lacked nearly all their readings.

**Cause.** A leader threw away the counts for seconds that had not begun. A router attributed only every 16th shed reading of a large batch to its group.

**Fix.** Every shed reading counts, for its own group and second.

Still open: a leader keeps a second's count in memory until it closes that second, so a change of leader loses the counts of the open ones, up to 5 s ahead. To log each count at once would put an entry in every round of an overloaded log. Left to try: have routers keep their counts until the seal, and repeat them to a new leader.

**Cost.** Shedding a reading now costs finding its cell and its owner.

**Test.** `TestEveryShedReadingCountsForItsOwnGroupAndSecond` in internal/station. Expected to fail: `TestAShedReadingIsUnobservedAfterAChangeOfLeader`.
