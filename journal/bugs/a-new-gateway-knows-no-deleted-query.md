# A gateway that started after a deletion gives no gap for that query

**Open.** Other.

**Found by** the author of [the fix for deletions](a-query-left-its-stream-without-a-gap.md).

**How it showed.** A subscriber is away while a query is deleted, and resumes at a gateway that has started since, or has seen 32,768 other queries end. It hears nothing of the windows that it missed. If the query was replaced or relabelled, that is so only for a subscriber that states no position for it.

**Cause.** Only the gateways' memory has deleted queries.

**Rejected.** The subscriber's position gives neither the area nor the time of the deletion, so each reconnection would bring a new gap for every query that was ever deleted. The coordinators would have to keep a row for each deletion.

**Test.** `TestAGatewayThatStartedAfterADeletionGivesItsGap` in internal/gateway, which is expected to fail.
