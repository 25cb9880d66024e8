# A Kafka source that starts does not know the heading of a vehicle that has stood for long

**Open.** Wrong answer.

**Found by** the author of [the fix for restarts](a-source-forgot-headings.md).

**How it showed.** A vehicle last gave a heading over two minutes, and over 64 MiB of its partition, before the source began. It is saved without one until it moves. So are readings whose last grace ends before the source has looked back, as a few can with the default grace.

**Cause.** The source keeps nothing on disk, and looks back only so far.

**Rejected.** Looking back without limit would read a whole topic at each start, if some vehicle never gives a heading. Committing the age of the oldest heading in use beside each offset was not tried.

**Test.** `TestANewKafkaSourceKnowsTheHeadingOfAVehicleThatHasStoodForLong` in cmd/gridline, which is expected to fail.
