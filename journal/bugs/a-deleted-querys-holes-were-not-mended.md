# A deleted query's holes may not be mended from the archive

Lost data.

**Found by** an independent test of the operator's tools.

**How it showed.** With the archive on, stations were away beyond the retention, and came back. A query was then deleted. After the next full hour its twin had the bins of the outage, and it had none.

**Cause.** With the archive, mergers give such bins up, and leave them to the gateways' hourly mending. That covered only the standing queries.

**The first fix.** With the archive on, a gateway writes the queries that it deletes or replaces to the store's `_unmended`, with the end of their last bin. The mending takes them too, unless their history has been removed, and drops the file once it has passed that end.

**Rejected.** Keeping them at the coordinators, like [those that the mergers still need](a-query-deleted-without-mergers-loses-bins.md): every deletion would take room there for hours, and a large one would be refused.

**Cost.** One more file for each request that deletes queries.

**What that left.** That file waits in the gateway's memory while the store fails, and is lost with the gateway then, or with a store that is put back. An independent test showed the first on real processes: the query was listed again from the roster, and kept its five holes.
The archive still has those readings, so a new query can be backfilled.
The roster has no areas to mend from. The coordinators' record is there only if a bin has ended since the store failed. Refusing the deletion would close the first case, but a full store is freed by deleting queries and removing their history. None of these was tried in code.

**Tests.** `TestADeletedQuerysHolesAreMendedUpToItsEndUnlessItsHistoryWasRemoved` in internal/history/ask, and `TestADeletedQueryIsKeptWholeForMendingIfThereIsAnArchive` in internal/gateway/httpapi. `TestAQueryThatIsDeletedWhileTheStoreFailsIsKeptForMendingThoughItsGatewayStops` was expected to fail.

**How it ended.** By [one rule](../inputs-of-history.md). The query keeps its row at the coordinators until the store has its definition, so no gateway's memory matters. The definition has the area, and stays as long as any bin, so a store that is put back can be mended too. `_unmended` is gone.
The test passes, and so does `TestADeletedQueryIsKeptWholeForMendingAndKeepsItsRowUntilItsBinsAreStored`.
