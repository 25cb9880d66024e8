# A router that was cut off from the coordinators missed a writer's return

Found by porting the Raft station's tests to the pair. A drained station gets its group back while a router hears no coordinator. The router asks the members that it knows,
but only a writer replies, so its readings for that group stay `unknown`. Raft's members named their leader.

Fixed. A member that is asked names the writer, and the router then asks that station too.

Test: `TestARouterWhoseViewIsBehindFollowsAStationThatHasComeBack`.
