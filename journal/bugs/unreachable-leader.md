# A coordinator that nodes or gateways could not reach led for as long as its etcd port worked

Fixed. Hang.

**How it showed.** The leader's ports for nodes and gateways were cut, and its etcd port was not. No write succeeded in 90 s, although the other two were
healthy. The same happened if only its HTTP port was cut, or if a few nodes still reached it.

**Cause.** The term followed etcd's leader alone.

**Fix.** A leader that hears from no station, merger or gateway for 10 s moves etcd's leadership to the next peer.
So does one that is cut off from some. Nodes and calls that cannot reach it keep trying the other coordinators, which report them in their heartbeats, so a cut can be told from an outage.
It hands over if calls are turned away and none reaches it, or if more nodes of one role are turned away than it hears. If it hears no other coordinator, it counts every silent node.
Each time it waits twice as long, since the next leader may be no better off. A minority that cannot reach it changes nothing, as in any partition.

**Cost.** While all other nodes are down, or no coordinator is reached by all, the coordinators take turns to lead, at last about once in 40 minutes. Heartbeats have a new field.

**Test.** `TestALeaderThatNoNodeReachesLetsAnotherLead`, `TestALeaderThatNoGatewayReachesLetsAnotherLead` and `TestALeaderTellsNodesThatCannotReachItFromNodesThatAreDown` in internal/coordinator;
`TestALeaderHandsOverToAPeerThatRuns` in internal/coordinator/etcd.
