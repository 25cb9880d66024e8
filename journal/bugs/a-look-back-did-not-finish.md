# A restarted Kafka source that thinned did not finish its look back

Fixed. A wrong answer, left by [the fix for thinning](thinning-depended-on-who-saw-a-reading.md), which also caused the stall.

**Found by** an independent test of the connectors' fixes.

**How it showed.** 2,000 vehicles reported each second, with `--thin 20s`, and the source was restarted in order. About 1,400 of them counted twice in that interval, in a city without `late_s`, or if retention had emptied one quiet partition. With such a partition the source also sent nothing for 10 s.

**Cause.** A look back had a tenth of the longest grace, which without `late_s` is 50 ms. And it waited for the messages before each offset, though the broker no longer had them, so it never got past its first 256 of the other partitions. The backlog's reader looks back in the same way.

**Fix.** A source that thins has a second in any city. A look back first asks where the partitions begin, and leaves out those that have nothing to show or whose broker does not reply.

**Cost.** In a city without `late_s`, a source that thins takes over up to a second later, and that second's readings may be late.

**Tests.** `TestALookBackLeavesOutThePartitionsThatWouldKeepItWaiting` and `TestASourceThatThinsHasTimeToLookBackInACityWithoutLateReadings` in internal/kafka.
