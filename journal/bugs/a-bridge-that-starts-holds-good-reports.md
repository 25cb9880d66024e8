# A GTFS bridge that starts holds the reports of a feed that follows the standard

Fixed in 0.10.0. What follows first is the state of 0.9.0.

**Found by** an independent test of the fixes to the feeds.

**How it showed.** A feed in m/s was rewritten every 15 s, in a city with later graces of 10 s and 45 s. None of its first 50 reports counted within 10 s. After a SIGTERM to the bridge, none counted at all. With `--speed-unit mps`, all did.

**Cause.** The bridge [holds its first reports](a-feeds-first-polls-had-the-wrong-unit.md) until their unit shows, in memory, and dropped them when it ended.

**Fix.** A bridge that ends sends them first, for up to 5 s. They still miss the earlier graces, and are lost if it is killed and the feed moves on.

**Rejected.** Holding nothing. A feed in km/h would then put wrong speeds into history at each start. Demanding `--speed-unit` was [built and undone](a-feeds-first-polls-had-the-wrong-unit.md).

**The end.** The unit [has to be stated](../speed-units.md), and nothing is held.

**Test.** `TestTheFirstReportsOfAStandardFeedAreSentAtOnce` in internal/gtfs.
