# A gateway that started after a deletion gives no gap for that query

Fixed. Other.

**Found by** the author of [the fix for deletions](a-query-left-its-stream-without-a-gap.md).

**How it showed.** A subscriber was away while a query was deleted, and resumed at a gateway that had started since. It heard nothing of the windows that it had missed.

**Cause.** Only the gateways' memory had deleted queries.

**Fix.** [The coordinators record them](a-new-gateway-guesses-a-replaced-querys-gap.md). They keep the last 32,768, as a gateway did: without a bound, deleting queries again and again would fill their disks.

**Test.** `TestAGatewayThatStartedAfterADeletionGivesItsGap` in internal/gateway.
