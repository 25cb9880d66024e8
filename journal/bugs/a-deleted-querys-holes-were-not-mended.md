# A deleted query's holes were never mended from the archive

Fixed. Lost data.

**Found by** an independent test of the operator's tools.

**How it showed.** With the archive on, stations were away beyond the retention, and came back. A query was then deleted. After the next full hour its twin had the bins of the outage, and it had none.

**Cause.** With the archive, mergers give such bins up, and leave them to the gateways' hourly mending. That covered only the standing queries.

**Fix.** With the archive on, a gateway writes the queries that it deletes or replaces to the store's `_unmended`, with the end of their last bin. The mending takes them too, unless their history has been removed, and drops the file once it has passed that end.

**Rejected.** Keeping them at the coordinators, like [those that the mergers still need](a-query-deleted-without-mergers-loses-bins.md): every deletion would take room there for hours, and a large one would be refused.

**Cost.** One more file for each request that deletes queries. Like a deleted query's record, it waits in the gateway's memory while the store fails, and is lost with the gateway then, or with a store that is put back. The archive still has those readings.

**Tests.** `TestADeletedQuerysHolesAreMendedUpToItsEndUnlessItsHistoryWasRemoved` in internal/gateway/ask, and `TestADeletedQueryIsKeptWholeForMendingIfThereIsAnArchive` in internal/gateway/httpapi.
