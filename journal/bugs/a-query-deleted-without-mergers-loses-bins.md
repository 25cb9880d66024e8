# A query that was deleted while its mergers were down lost its last bins

Fixed. Lost data.

**Found by** an independent test of [the fix for a deleted query's last bin](a-deleted-query-lost-its-last-bin.md). 0.8.0 has it too.

**How it showed.** Both mergers were killed, a query was deleted 12 s later, and they were started again. Its bins of that time stayed `incomplete`, while its twin's were made again.
So did those of a query that came and went while its mergers were cut off, and of one that was deleted just before a change of the layout. A later test lost them by setting and lifting a mask, which also restarts the recorders.

**Cause.** A bin is made from its query's area. After the deletion, only the memory of the mergers that had the query held that.

**Fix.** If the mergers have not reported the query's last bin as stored, the commit that deletes or replaces it also keeps it in a record (internal/model/unrecorded). That goes once they have.
A recorder takes such queries from the view, and makes no check until it has compiled them. It keeps them until its backlog has passed them: before, it dropped a departed query after the backlog's first part.
A tombstone does not expire while an older record stands, or a merger could make a removed history again.

**Rejected.** The area in the store's record: the store may be away just then. A new state of a query in the view: every reader of queries would have to skip it. Dropping the oldest records for room: that is the same loss.

**Cost.** Mergers and gateways are sent up to 64 MB of records. Beyond that, such a deletion is refused until history has caught up. A cluster whose mergers have never had a store refuses none, and keeps the records for the retention.

**Tests.** `TestAQueryThatIsDeletedWhileItsMergersAreDownKeepsItsLastBins` and the two after it in internal/merger, `TestAQueryThatIsDeletedWithoutMergersGetsItsBinsAndIsThenForgotten` in internal/lab/sim, and `TestATombstoneStaysWhileMergersMayMakeADeletedQuerysBins`.
