# After three coordinators became five, nodes that were not restarted were cut off

Found by an independent test of the operator's tools. Once one of the new two led, a gateway with the old `--coordinators` said 200, answered no new query, and accepted a revoked token. A station lost its seats.

**Cause.** A node knew only the names in its flag, and ignored any other leader.

**Fix.** A coordinator that turns a node away already sends the names and addresses of all. The node now adds those that it lacks. Any majority of five has one of the first three, so a node that seeks a leader always meets one.
Only a coordinator that the node already knows is believed.

Tests: `TestANodeFollowsALeaderThatWasAddedAfterItsStart` in internal/platform/node, and `TestTheAddressOfAnAddedCoordinatorIsLearnt` in internal/platform/process.
