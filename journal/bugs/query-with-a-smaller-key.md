# A query that was made just after lost commits could get a smaller key than a lost one, and subscribers missed its windows

Fixed. Misleading output.

**How it showed.** In the simulation, seeds 7002071 and 2240030 of `TestThePromisesHoldWhenTheCoordinatorsLoseCommits`: a subscriber that resumed by an event's
id lost the query's first window, with no gap. If the lost query had the same id, the subscriber got nothing at all.

**Cause.** Each term skips a random distance, so one that follows a lost term lands below it half of the time, until a node reports what it has seen. An event's
id claims that every query up to some key has been read.

**Fix.** A new leader serves no request until a gateway has reported, or 2 s have passed. For a gateway that is cut off for longer, an event's id also says when
the newest query that it covers was made, and covers none that is later. That rests on the cluster's time not going back across the loss. The clients [follow a
smaller generation](generation-goes-back.md).

**Cost.** Requests wait up to 2 s after a failover if no gateway reports. An id in a stream of several queries is about 22 bytes longer. Older ids are still
accepted.

**Test.** `TestAnOffsetSkipsNothingOfAQueryWithASmallerKeyThanOneThatWasLost` in internal/gateway.

**Since.** In [0.8.0](../three-or-five.md) the store no longer goes back, and nothing is taken back from other nodes. Those tests went with the code. `TestThePromisesHoldWhenAStoreThatHasGoneBackIsPutRight` in internal/lab/sim shows what too many bad disks do now.
