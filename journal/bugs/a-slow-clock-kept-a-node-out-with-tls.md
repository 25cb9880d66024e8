# With TLS, a slow clock kept a node out

**Found by** an independent test of the core.

**How it showed.** A station that restarted with its clock three days behind never joined, so one more stopped station left nothing saved.

**Cause.** Certificates were checked by the node's own clock, and every correction of a clock needs a connection first.

**Fix.** A chain is checked at the latest of the clock, the start of the node's own certificate and the start of the peer's. [A clock that is years ahead](a-clock-past-the-certificates-keeps-a-node-out.md) is still open.

**Cost.** Nodes accept a certificate that their authority has dated in the future. A node with a slow clock accepts one that has expired since its own was made.

**Test.** `TestANodeWhoseClockIsYearsBehindAcceptsItsPeers` in internal/platform/trust.
