# With TLS, coordinators whose clocks are all days behind elect no leader

Open. It lasts while the clocks are that slow, and no answer is wrong. One such coordinator costs nothing.

**Found by** an independent test of [the fix for slow clocks](a-slow-clock-kept-a-node-out-with-tls.md), which restarted all three coordinators three days behind new certificates. Without TLS, or an hour behind, they elect one.

**Cause.** etcd dials its Raft connections itself, and checks the certificates by the wall clock. One slow member gets by on the connections that the others open. `/healthz` blames the way to the etcd port.

**What could mend it.** etcd's settings have no clock and no hook for the check. Its transports would have to be changed through private fields after they have started. That was not tried.

**Test.** `TestMembersWithTLSElectALeaderWhenAllTheirClocksAreDaysBehind` in internal/coordinator/etcd is expected to fail.
