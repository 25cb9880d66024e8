# After a restart or a fault, the Kafka source saved a standing queue without its heading

Fixed, and later also for [a vehicle that has stood for long](a-restart-forgets-a-long-stand.md). Wrong answer.

**Found by** an independent test of the clients and connectors.

**How it showed.** Eastbound cars stopped, and gave no heading. After the source was restarted or paused, or the stations stopped, a query for the east was `empty` and `final` for 2 to 10 seconds.

**Cause.** Each of the two readers followed the vehicles by itself, in order of time. The backlog's had never seen them move, the live one missed what it jumped over, and a new source knew nothing.

**Fix.** All readers share `track.Tracks`, which keeps each vehicle's stops, and the last place that each unbroken run of messages saw. So a reading that is read again gets the heading that it had. A standing reading whose heading may be in unread messages is set aside until they are read, or its last grace is nearly over. A third reader looks back from where the source began, but only once some reading waits for that.

**Cost.** After a restart or a jump, standing vehicles can miss the first grace. A source remembers vehicles for the last grace and two minutes more, up to about 400 MB. The look back reads two minutes, or 64 MiB, of each partition.

**Rejected.** Sharing only the last place fails once the vehicle has driven on. Looking back before reading anything else makes every restart lose live readings in a city with a short grace.

**Replaced in 0.10.0** by [a filler that never waits](../headings.md#after-a-restart).

**Test.** headings_test.go in internal/kafka.
