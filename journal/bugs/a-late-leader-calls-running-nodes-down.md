# After an outage, a new leader calls running nodes down for a moment

Open. It lasted about 0.2 s, and only the status is wrong. `machine remove` could refuse in that moment.

**Found by** an independent test of [the earlier fix](a-new-leader-called-healthy-stations-down.md), which killed the leader and read the status 40 times a second. In both runs all mergers and gateways, and some stations, were called down.

**Cause.** After some seconds without a leader, a node tries only two coordinators a second, and waits as long after it is told who leads. The leader holds its status back for one second, and only for stations.

**What could mend it.** A longer wait would pass the 1.5 s after which a gateway says that none leads. A node could call a named leader at once, but must not then spin between a dead leader and its followers. That was not tried.

**Test.** `TestALeaderThatFollowsAnOutageCallsNoRunningNodeDown` in internal/coordinator is expected to fail.
