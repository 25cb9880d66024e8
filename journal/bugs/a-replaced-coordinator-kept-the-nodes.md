# A replaced coordinator that ran again kept nodes from the leader

**Fixed.** Hang.

**How it showed.** Two of five coordinators were moved with `gridline coordinators add`, and their old machines were then started again. While one of the two new ones led, a station that restarted with its old flags did not get healthy,
and the gateway named no leader. 14 windows were `incomplete`. Both recovered within 3 s of stopping the old machines.

**Cause.** A node dials the address in its flags first, and tries the one that it has learnt only when a connection ends. The old machine had the right name, told the node the new address, and kept the connection.

**Not chosen.** A node could leave any coordinator whose address differs from the one that it dialled. But behind a translation of addresses they always differ. And a replaced coordinator that exits could not say why on `/healthz`, nor wait to be moved back.

**Fix.** A coordinator that knows that its name has been moved says so when it turns a node away, and the node closes the connection.

**Tests.** `TestANodeLeavesACoordinatorThatHasBeenReplacedAndStillRuns` in internal/platform/process, which fails without the fix, and `TestACoordinatorIsReplacedOnlyIfItsNameIsAtAnotherAddress` in internal/coordinator.
