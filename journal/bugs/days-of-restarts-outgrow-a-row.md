# Days of restarts make a group's row too large for the store

**Open.** It costs only time. It was called a limit for a time, as the last paragraphs say.

**Fixed** for the store, and it was open for the row that nodes are sent. A tester found it by reading, and another measured it.

**How it showed.** In a city of three, a station that was killed every 1.5 s added an epoch to each group every 4 s. An epoch takes 400 to 600 bytes, so that is some 10 MB a day.
The embedded etcd takes 8 MB in one request, and an outside one 1.5 MB by default. By the code, a commit that fails ends the leader's term, so no coordinator could then lead. That was not run.

**Cause.** Each restart is followed by a hand-over, and each epoch stays in the row for the retention, or for as long as history or the archive holds the frames. The default hour is far from the limit.

**Mended in part.** Once a row names over 64 processes of a station, it gets no hand-over for its own sake until its process has run for 45 s. `TestAStationThatKeepsDyingStopsAddingEpochs` shows that.
The cost is that such a station is of no use for 45 s after each restart, until those epochs have left the row.

That left a station that dies once a minute, with 6 MB in a week, and two members that restart together every 10 s, with 24 MB. A longer wait would keep a mended station unhealthy for over 90 s.

**Mended for the store.** A closed epoch has a row of its own, from the first commit of its group that leaves it unchanged. The group's row keeps the first epoch, the last and all that change, so it alone decides what a torn commit amounts to.
To leave out the processes was not enough: 60,000 hashes alone are 1.9 MB. The rows' format is now 5, since 0.8.0 would take the missing epochs' seconds for empty. A commit compares each closed epoch instead of encoding it.

**What is left.** The view still has a group's epochs in one row, which is sent whole with each change. Two members that restart every 10 s fill an uplink of 2 Mbit/s with that within a day. That is worked out from the sizes, and was not run.
Not tried: to send only the epochs that a node lacks. Partial views and the shared encodings of rows would both have to know that.

**Tests.** `TestARowFitsTheStoreAfterAWeekOfRestarts` in internal/coordinator/epochs, and `TestAGroupIsAsBeforeOrAsAfterACommitThatIsCutShort` in internal/coordinator/state. `TestARowReachesANarrowUplinkAfterAWeekOfRestarts` is expected to fail.

**Why it was called a limit.** Draining such a station ends the growth. The test of the row in the store stays, and that of the uplink is gone.

**Open again.** No fix of the rest was tried. `TestARowReachesANarrowUplinkAfterAWeekOfRestarts` is back, and is expected to fail. It takes the row's size for what is sent, so a fix that sends less of the row must have it count that.
