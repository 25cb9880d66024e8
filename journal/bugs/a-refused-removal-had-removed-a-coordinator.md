# A refused removal had already removed a coordinator

**Found by** an independent test of the operator's tools, with five coordinators and three stations.

**Cause.** The command removed the coordinator first, and only then could the leader refuse to drain a station that was needed, or the last gateway.

**Fix.** The command first counts the nodes that would remain, with the leader's numbers. A node that fails during the command can still bring a later refusal.

**Test.** `TestARemovalThatWouldLeaveTooFewNodesIsRefusedBeforeItsFirstStep` in cmd/gridline.
