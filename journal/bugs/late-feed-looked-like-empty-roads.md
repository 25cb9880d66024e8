# A feed that was wholly late looked like empty roads

Fixed. Wrong answer.

The estimate that this is about has since been [replaced by measurements](../observed.md#measure-and-do-not-estimate), and so have its tests.

**How it showed.** Answers were `empty` with `observed` 1, which resolves a jam alert, for a Kafka feed that lagged by 3 s, for `gridline gtfs` with its defaults, for a sender that posted every 2 s, for one whose clock was an hour behind, and for any late feed of a few vehicles.

**Cause.** The Kafka source dropped old readings unsent. A leader noticed only late readings that came in three seconds in a row, ten or more in each. A router told nobody of readings that it called `expired` or `early`.

**Fix.** The source sends old readings once it has caught up with a partition. A leader also follows bursts of late readings, and takes them for a feed once they hold readings that were made after the first burst came. Routers count mistimed readings to the leader, and look for it if they have nothing else to send. docs/guarantees.md lists the feeds that still cannot be told from resends.

A burst needs ten readings, so that a few strays are not taken for an outage. But one is enough once more have come late than in time for ten seconds, in at least three of them, or once a feed has been noticed.
Without that, a feed of about ten readings a second was missed in up to a sixth of its seconds.

Bursts may be any time apart: with a limit of two minutes, a feed that was polled every 150 s was never noticed. A new leader cannot know the period, so if the three seconds before its term
lost readings and saved none, it goes on marking seconds until a reading comes in time or it notices the feed itself.

Until its second burst a feed cannot be noticed. Every node has then received just what it would from a sender that resends one backlog, and `observed` must be 1 after that.

**Cost.** A late Kafka feed now loads the stations with lookups. After a late feed falls silent, `observed` stays low for two of its periods, or until a reading comes in time. Four stray late readings on a road that has no others can look like such a feed, however far apart they are. In the routers' counts, second 0 now stands for mistimed readings.

**Test.** `TestALateFeedIsNoticedWhateverItsPeriodAndItsClock`, `TestALateFeedOfFewVehiclesIsUnobserved`, `TestALateFeedStaysNoticedWhileItsSizeWaversAboutThatOfABurst`, `TestEvenOneVehicleThatIsAlwaysLateIsNoticed`, `TestALateFeedThatIsPolledEveryFewMinutesIsNoticed` and `TestALateFeedStaysUnobservedThroughAChangeOfLeader` in internal/station; `TestOldReadingsAreSentOnlyOnceTheSourceHasCaughtUp` in internal/kafka.
