# Deleted queries outgrew the memory of mergers and gateways

A crash.

**Found by** an independent test of two fixes: [the coordinators' records of deleted queries](a-query-deleted-without-mergers-loses-bins.md), and [their mending from the archive](a-deleted-querys-holes-were-not-mended.md).

**How it showed.** While the store was away, 5,600 long roads came and went in a city of 20,000 cells, under 300 at a time. Mergers with a limit of 400 MB grew to 930 MB, and had reached 740 MB again soon after a restart.
With the archive on, 19,000 areas of 1,000 vertices came and went within one hour. A gateway with a limit of 250 MB then took 281 MB to mend that hour.

**Cause.** A merger kept each deleted query compiled until its bins were stored, outside its budget. That can be hundreds of times its record, so the bound on the records was none on this. A restart used to end it, by losing those bins. With the records, each start compiled them all again.
A gateway read all of `_unmended` at once.

**Fix.** A merger keeps only the query's row. Each remake compiles its own, and counts them against its room. A gateway mends as many files' queries at a time as its background work has room for.

**Cost.** A deleted query is compiled for each remake. A merger that starts still compiles each once before it makes any missing bin, which took minutes for those roads on a busy core. A gateway reads the keys of an hour's bins once for each lot. The rows are still outside a merger's budget: up to 64 MB of records, unpacked.

**What that left.** In the same run, mergers of 400 MB now took 294 MB while the store was away. But they took 566 MB with 3,900 deleted roads, and 877 MB with 5,700, once it was back. Half of the heap was frames that remakes had opened.
With 5,700, bins were still missing 120 s later. No fix was tried for that, or for the rows. The records were kept, since the loss that they end is worse.
`TestDeletedQueriesThatWaitForTheStoreStayWithinAMergersMemory` was expected to fail. It shows a restart while the store is away, and not the store's return.

**Tests.** `TestADeletedQueryThatWaitsForTheStoreIsNotKeptCompiled` in internal/merger, and `TestDeletedQueriesAreMendedAsManyAtATimeAsThereIsRoomFor` in internal/history/ask.

**How it ended.** By [one rule](../inputs-of-history.md). A deleted query's row counts in the merger's budget, and so against admission: new queries are refused before the rows outgrow anything.
A remake reads only as many seconds at a time as its room holds, counting a share for each cell of each frame that it opens. [The journal](../inputs-of-history.md#costs) has a run.
The test added queries past the coordinators, which would now have refused them. It is replaced by one that admits by their rule, counts the rows that the merger shares with the test, and also demands every query's bin once the store is back.
