# A deposed leading coordinator went on confirming its term

Partly fixed. Wrong answer.

**How it showed.** The leader and one peer were cut off together, that peer was replaced, and the third resumed with the replacement. The old leader's commits
without rows still succeeded. So it could serve old lists as current, acknowledge a repeated `PUT` of a deleted query, and renew leases.

**Cause.** Such a commit asked only Raft, in which the old leader still had a majority. Only writes waited for the in-sync set, which the witnesses refuse to a
deposed leader.

**Fix.** Every commit waits for the in-sync set.
One case is open. A leader whose set of two is already recorded asks the witnesses nothing more. If its peer is replaced while it still runs, and
`resume-coordinators` is given, both sides confirm and acknowledge, and what the old side acknowledged is lost. The runbook says to make sure first that the
earlier process has stopped. Asking the witnesses at every commit would not close it, since a forced resume does without them. It would narrow it, and is not tried.

**Cost.** A read takes one more round among the coordinators. With one of them down and most stations too, reads and leases now wait as writes do.

**Test.** `TestALeaderThatTheWitnessesHaveGivenUpConfirmsNothing` in internal/coordinator/etcd.
`TestALeaderWhoseSetOfTwoIsRecordedConfirmsNothingAfterAForcedResume`, in the same package, is expected to fail.
