# A coordinator that no node could reach led for as long as its etcd port worked

Partly fixed. Hang.

**How it showed.** The leader's ports for nodes and gateways were cut, and its etcd port was not. No write succeeded in 90 s, although the other two were
healthy.

**Cause.** The term followed etcd's leader alone.

**Fix.** A leader that hears from no station, merger or gateway for 10 s moves etcd's leadership to the next peer. It waits twice as long each time, since the
nodes may all be down. A leader that some node still reaches, or whose HTTP port alone is cut, does not notice.
Those two cases are open. Handing over when fewer than half of the nodes are heard would mend the first, but would change leaders during every large outage. For
the second, gateways would have to say in their heartbeats that their calls fail. Neither has been tried. Stopping that coordinator ends the hang.

**Cost.** While all other nodes are down, the coordinators take turns to lead, at last about once in 40 minutes.

**Test.** `TestALeaderThatNoNodeReachesLetsAnotherLead` and `TestALeaderThatHearsOnlyCoordinatorsHandsOverEverMoreSlowly` in internal/coordinator;
`TestALeaderHandsOverToAPeerThatRuns` in internal/coordinator/etcd.
`TestALeaderThatNoGatewayReachesLetsAnotherLead` in internal/coordinator is expected to fail.
