# The answers of a new cluster's first seconds came half a second late

Fixed. Late answers.

**How it showed.** In the benchmark of a city, a gateway blamed `delivery` for 745 to 4,604 slow answers, though the 99th percentile had not moved. All such answers of the traced runs were of the cluster's first two seconds, which the benchmark does not measure and a gateway remembers for five minutes.

**Cause.** The mergers had their view before a quarter of the stations had theirs, and a station without one ignores subscriptions. A merger repeated them only after 3 s of silence, and meanwhile had to fetch those groups' frames. Why 0.3.0 lost this race at only one station or none was not traced.

**Fix.** In those 3 s a merger repeats a subscription every 250 ms, until the group's first frame comes.
Nine real stations that heard their coordinator 250 ms late lost that race in three runs of three before the fix: the merger fetched their frames, and the first answer took 3.5 s.
With the fix it fetched none in 15 runs, and the first answer took 0.5 to 1.5 s in 14. In the other, on a crowded machine, it took 3.5 s, which was not traced.

**Cost.** A few more small messages to each station when a merger starts.

**Test.** `TestASubscriptionIsRepeatedWithinASecondUntilItsFirstFrameComes` in internal/merger/fetch.
