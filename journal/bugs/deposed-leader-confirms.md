# A deposed leading coordinator went on confirming its term

Fixed. Wrong answer.

**How it showed.** The leader and one peer were cut off together, that peer was replaced, and the third resumed with the replacement. The old leader's commits
without rows still succeeded. So it could serve old lists as current, acknowledge a repeated `PUT` of a deleted query, and renew leases.

**Cause.** Such a commit asked only Raft, in which the old leader still had a majority. Only writes waited for the in-sync set, which the witnesses refuse to a
deposed leader.

**Fix.** Every commit waits for the in-sync set.

**Cost.** A read takes one more round among the coordinators. With one of them down and most stations too, reads and leases now wait as writes do.

**Test.** `TestALeaderThatTheWitnessesHaveGivenUpConfirmsNothing` in internal/coordinator/etcd.
