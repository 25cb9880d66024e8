# A restore gave a query the history of another filter

Fixed. Wrong answer.

**Found by** an independent test of the operator's tools.

**How it showed.** A job with 0.9.0's command backed up an upgraded cluster, without a route's `tags` and without the roads. The restored query counted all vehicles, and had the route's history as `ok` and `final`.

**Cause.** The old program hashes what a query counts without the fields that it does not know, and the gateway believed that hash.

**Fix.** The gateway compares the query's filter and network with the definition in the store, and refuses the history with a remedy. From now on `backup` and `dump` refuse a cluster that is newer than they are.
A gateway cannot tell 0.9.0's command from any other client, so that one still writes its short backup.

**Cost.** A restore reads the definitions of its queries.

**Tests.** `TestAQueryIsNotGivenTheHistoryOfAnotherFilter`, `TestAClusterThatIsNewerThanTheProgramIsNotBackedUp`.
