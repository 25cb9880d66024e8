# A query that was made while the mergers were cut off lost that time's history

**Found by** an independent test of the operator's tools.

**It showed** without the archive, if the mergers reached no coordinator for longer than the retention. A query that was registered meanwhile had no bins before the last retention, and nothing reported it. With the mergers dead instead, it had all.

**The cause.** A recorder found nothing missing of the queries that it knew, and moved on. Its first heartbeat after the cut had that committed, so stations dropped the frames. And it never went back.

**The fix.** A report names the newest key that it covers, and a recorder goes back to the first bin of a query that it hears of late. The coordinators take a report in full only if it covers the newest key.
Since queries may keep coming, they also remember one key with a second before which no later query was made. A report that covers that key counts up to that second.

**Rejected:** having a merger stand still while it is cut off. It cannot tell when its view became stale, and the queries come after the first heartbeat.

**It costs** a field in the heartbeat, and frames are released a heartbeat or two later while queries are being registered.

**Tests:** `TestAQueryThatIsMadeWhileTheMergersReachNoCoordinatorGetsItsHistory` and `TestFramesAreReleasedWhileQueriesKeepComing`.
