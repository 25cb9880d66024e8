# A query's first window ended seconds before it was made

Fixed. Misleading output.

**How it showed.** In the simulation, a query that was made just after a cut had healed began 3 s in the past.

**Cause.** Most stations' heartbeats had waited in the cut, and set the leader's time back.

**Fix.** If the leader's own clock is later, it believes an earlier time only after every node has had time to send another heartbeat.

**Cost.** A new leader whose own clock is ahead waits 2.2 s before it serves requests.

**Test.** `TestATimeThatTheLeadersOwnClockConfirmsGoesBackOnlyForHeartbeatsThatKeepSayingSo` in internal/platform/clustertime; `TestALeaderThatIsElectedAsACutHealsTakesNoTimeFromTheHeartbeatsThatWaitedInIt` in internal/coordinator.
