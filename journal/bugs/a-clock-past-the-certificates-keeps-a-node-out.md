# With TLS, a clock past the end of the certificates keeps a node out

Open. It costs that node, and no answer is wrong.

**Found by** an independent test of the core, with a clock three years ahead.

**Cause.** The node takes its own certificate and its peers' for expired, and cannot learn the time without a connection.

**What could mend it.** A node whose own certificate looks expired could check peers as of its start, and leave it to them to refuse it. But a cluster whose certificates have all expired would then accept stolen old ones for ever. That was not tried.

**Test.** `TestANodeWhoseClockIsYearsAheadAcceptsItsPeers` in internal/platform/trust is expected to fail.
