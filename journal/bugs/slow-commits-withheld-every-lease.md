# A new leading coordinator whose commits were slow gave no leases

Fixed. Hang.

**How it showed.** In a test of an independent review, a leader whose commits took 1.1 s gave no lease to any station. Groups then depend on their grantors alone. No release had this bug.

**Cause.** [A station gets no lease](a-suspended-leader-gave-leases.md) until the term has been confirmed after one of its heartbeats. Only the last heartbeat was remembered, and a slow commit has always begun before that one.

**Fix.** A station's first heartbeat is kept until a later one can take its place.

**Cost.** None.

**Test.** `TestANewLeaderGivesLeasesThoughEachCommitTakesLongerThanAHeartbeat` in internal/coordinator.
