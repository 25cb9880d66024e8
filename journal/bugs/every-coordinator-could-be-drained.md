# Every coordinator could be drained

Found by an independent test of the operator's tools. `gridline drain` said of each of three that it could be stopped and forgotten. Stopping even one for good leaves no leader after the next restart.

**Cause.** A drain needed other stations or another merger, but no other coordinator or gateway.

**Fix.** A coordinator cannot be drained, and one that was marked so earlier never counts as drained. It cannot be forgotten while the leader's `--coordinators` names it, since that would hide that it is down.
With an outside etcd, one that has been taken out of the flag can still be forgotten. The last gateway cannot be drained.

Tests: `TestNoCoordinatorCanBeDrainedOrForgotten` and `TestTheLastGatewayCannotBeDrained`, in internal/coordinator.
