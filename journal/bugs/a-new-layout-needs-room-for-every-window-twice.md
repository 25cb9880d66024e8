# A new layout needs room for every window twice

Found by the maintainers while mending [the suspension of all queries](a-new-layout-suspended-every-query.md), and shown in the merger's simulation.
If the readings in its windows take over half of a merger's room, the newer layout suspends some queries. The older one answers them meanwhile.
They then had gaps from its retirement until their windows were filled. A query across a border kept the newer layout from ever catching up, since its owner waited for a part that was suspended.

**Cause.** Both layouts hold each window, from one budget, and a copy that had no room gave up its windows at once.

**Fix.**

- The newer layout may borrow a third as much again, up to a tenth of the limit, less its own fixed bytes.
- If that is not enough, the older layout empties each query that the newer answers on the same merger by itself. It takes the query back if the newer copy goes or is suspended.
- A copy that has no room gives up a window only when its patience ends. So when the other copy goes, it is filled and answers late.
- While some territory has no room, the coordinators wait only for each merger's own backfill.

**Options that were not built.** The loan alone is too small for a full merger. Sharing panes between layouts would leave the sums, and only works where borders stay. A drain after which the queries cannot fit is not refused: that is an overload like any other, and suspends the dearest.

**Cost.** Less room for garbage while two layouts run. A query that is filled only at the retirement, or at a cancellation, is late for as long as that takes, and has gaps if that outlasts its patience, as after a restart. While a territory has no room, a cut link between two mergers does not hold up the newer layout.

**Test.** `TestANewLayoutSuspendsNoQueryWithALargeWindow`, `TestAChangeOfLayoutOnAFullMergerCostsNoWindowHoweverItEnds`, `TestANewLayoutCatchesUpOnAFullMergerWhoseQueriesCrossItsBorder` and `TestANewLayoutDoesNotWaitForPartsThatHaveNoRoomUntilTheOldHasGone`.
