# A feed that was wholly late looked like empty roads

Partly fixed. Wrong answer.

**How it showed.** Answers were `empty` with `observed` 1, which resolves a jam alert, for a Kafka feed that lagged by 3 s, for `gridline gtfs` with its defaults, for a sender that posted every 2 s, and for one whose clock was an hour behind.

**Cause.** The Kafka source dropped old readings unsent. A leader noticed only late readings that came in three seconds in a row. A router told nobody of readings that it called `expired` or `early`.

**Fix.** The source sends old readings once it has caught up with a partition. A leader also follows bursts of late readings, and takes them for a feed once they hold readings that were made after the first burst came. Routers count mistimed readings to the leader, and look for it if they have nothing else to send. docs/guarantees.md lists the feeds that still cannot be told from resends.

Still open: a late feed of under ten readings a burst, for one group, leaves `observed` at 1. A lower threshold would take a few stray late readings on a quiet road for an outage. Left to try: add up the bursts of a longer span in which nothing came in time.

**Cost.** A late Kafka feed now loads the stations with lookups. After a late feed falls silent, `observed` stays low for two of its periods. In the routers' counts, second 0 now stands for mistimed readings.

**Test.** `TestALateFeedIsNoticedWhateverItsPeriodAndItsClock` in internal/station; `TestOldReadingsAreSentOnlyOnceTheSourceHasCaughtUp` in internal/kafka. Expected to fail: `TestALateFeedOfFewVehiclesIsUnobserved` in internal/station.
