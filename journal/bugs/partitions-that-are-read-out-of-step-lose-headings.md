# Moving vehicles lose headings in partitions that are read out of step

**Open.** A wrong answer, if messages state no heading and are not keyed by vehicle. It is left by [the fix for the backlog](the-backlog-lost-moving-vehicles-headings.md).

**Found by** an independent test of the connectors' fixes.

**How it shows.** Two sources shared eight partitions, and one was killed. Every reading was saved, but a query for the vehicles' direction lacked a fifth of those ten seconds. With keys it lacked none. A backlog of a million messages in zstd also lacked a fifth, where 0.10.0 lacked 95%.

**Cause,** by reading. The survivor's live reader has followed the vehicles up to the present in its own partitions. The dead source's messages are older, and are read in one fetch, so they do not go to the backlog's reader. A moving vehicle's older reading gets no heading. For the compressed backlog the cause is not shown. One fetch of it is larger than `mostQueuedBytes`, beyond which passes do not keep step.

**Left to try.** Leave the old messages of a partition that was taken over to the backlog. Pause the partitions whose queues are full.

**Test.** `TestAVehicleHasItsHeadingInAPartitionThatWasJustTakenOver` in internal/kafka, which is expected to fail.
