# A GTFS bridge that started held the reports of a feed that follows the standard

**Found by** an independent test of the fixes to the feeds.

**How it showed.** A feed in m/s was rewritten every 15 s, in a city with later graces of 10 s and 45 s. None of its first 50 reports counted within 10 s, and none at all if the bridge was killed.

**Cause.** The bridge held its first reports in memory until their unit showed.

**Fix.** [The unit has to be stated](a-feeds-first-polls-had-the-wrong-unit.md), and nothing is held.

**Test.** `TestTheFirstReportsOfAStandardFeedAreSentAtOnce` in internal/gtfs.
