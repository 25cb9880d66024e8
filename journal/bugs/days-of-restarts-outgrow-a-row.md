# Days of restarts make a group's row too large for the store

**Open** for slow loops, and for two stations that loop together. A tester found it by reading, and another measured it.

**How it showed.** In a city of three, a station that was killed every 1.5 s added an epoch to each group every 4 s. An epoch takes 400 to 600 bytes, so that is some 10 MB a day.
The embedded etcd takes 8 MB in one request, and an outside one 1.5 MB by default. By the code, a commit that fails ends the leader's term, so no coordinator could then lead. That was not run.

**Cause.** Each restart is followed by a hand-over, and each epoch stays in the row for the retention, or for as long as history or the archive holds the frames. The default hour is far from the limit.

**Mended in part.** Once a row names over 64 processes of a station, it gets no hand-over for its own sake until its process has run for 45 s. `TestAStationThatKeepsDyingStopsAddingEpochs` shows that.
The cost is that such a station is of no use for 45 s after each restart, until those epochs have left the row.

**What is left.** A station that dies once a minute adds 6 MB in a week. Two members that restart together every 10 s add 24 MB, since their group needs a new epoch in order to save at all.
A longer wait would keep a mended station unhealthy for over 90 s. Not tried: to keep closed epochs in rows of their own, or without their processes.

**Test.** `TestARowFitsTheStoreAfterAWeekOfRestarts` in internal/coordinator/epochs is expected to fail.
