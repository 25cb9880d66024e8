# A gateway of a former cluster served another query's answers as `ok`

Fixed. Wrong answer.

**How it showed.** A new cluster was started with its coordinators elsewhere, and one gateway had not been moved yet. It subscribed to the new mergers at their
old addresses, and gave the query `west` the count of `east`: 179 for 21. Stations that were moved last could also leave a new group without a leader.

**Cause.** Nodes of every cluster have the same names, and query keys begin at 1 in each. No connection said which cluster it was of.

**Fix.** The greeting names the cluster, and a connection between two is refused. A node that learns its cluster later checks the connections that it has. A
coordinator still takes any connection, so that it can tell a foreign node to stop, but it refuses the requests of a foreign gateway.

**Cost.** The greeting has a new field, in version 4 of the protocol.

**Test.** `TestNodesOfTwoClustersDoNotTalk` in internal/platform/mesh; `TestAGatewayOfAnotherClusterIsNotServed` in internal/coordinator.
