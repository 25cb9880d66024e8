# Thinning depended on the order of readings, and on who saw them

Fixed for one source, one group and bridges that see the same feed. [What is left](two-thinners-keep-different-readings.md) is open. A wrong answer.

**Found by** an independent test of the clients and connectors.

**How it showed.** With `--thin`, each vehicle kept these many readings in each interval:

| | before | now |
|---|--:|--:|
| Two roadside units, one a second later | 21 | 1.00 |
| Three sources in a group, and messages without keys | 3.0 | 1.00 |
| One source that was stopped for 30 s | 2.6 | 1.00 |
| Two bridges that poll a quicker feed | 2.0 | 1.00 |

**Cause.** A thinner remembered only a vehicle's last interval, and every reader had its own. Stations cannot match two different readings of one interval.

| option | |
|---|---|
| Give a kept reading the identity of its vehicle and interval | Stations find repeats by cell and second, so time and position would have to be made up. |
| Keep the reading that falls in an interval's first period | A reader that sees only some of a vehicle's readings cannot know the period. A bridge that polls every 5 s takes a feed of 1 s for one of 5. |
| **One thinner sees them all** | Chosen. |

**Fix.** The thinner remembers each recent interval, in Go and in Python. A source's readers share one. A group that thins gives all partitions to one source. A source that takes partitions over learns from its look back which intervals have had their reading. Bridges that thin poll by the clock, so they see the same versions of a feed.

A first version let the live reader choose as soon as it had jumped over a backlog. Each interval then had one reading, but the outage's last interval had it after the outage, which counted 0.70. Intervals that began before a jump are now left to the backlog.

A wrong guess: that two readings 0.9 of an interval apart always show a seldom-reporting vehicle. A live reader that begins with an interval's last reading, and a backlog that then brings its first, look the same. The next interval tells them apart.

**Cost.** A group that thins no longer shares the work, and the death of its working source stops all partitions for the session timeout. The thinner's memory goes by intervals and not vehicles, with the same bound of about four million.

**Tests.** `TestAVehicleKeepsAsManyReadingsInWhateverOrderTheyCome` in internal/model/track and its twin in python/tests, and `TestKafkaSourcesThinAsOneThroughPartitionsAndARestart` and `TestBridgesThatThinPollAtTheSameTimesWheneverTheyStarted` in cmd/gridline.
