# A writer that returned packed its first frame by old orders

**How it showed.** In seed 1217 of `TestLateReadingsCountOnceThroughAnyFaults`, one second's answers came 290 ms after the grace, 23 s after all had healed. The limit is 250.

**Cause.** A group with packed frames was handed back to a station that had last written it a minute before. A station keeps its orders for ten minutes, and mergers bring them up to date only after a frame.
So the first frame lacked the queries of that minute, and the merger fetched the second again for them, in seven round trips.

**Fix.** A merger sends orders to a group's next writer two frames before its epoch begins. That also makes a new writer's first frame small.
To forget the orders sooner would have filled a narrow link after a partition, when all stations begin again at once.

**Cost.** Up to one more order from each merger for each hand-over. After a switch, which has no notice, the first frame can still need fetches.

**Test.** `TestAWriterThatReturnsPacksItsFirstFrameForThePresentQueries` in internal/lab/sim.
