# The simulated operator looked for advice only once, during a vote

Fixed. Faulty test.

**How it showed.** Seed 7008882 of the coordinators' simulation ended with "no write is acknowledged".

**Cause.** Two members that cannot go on alone ask for `resume-coordinators`, except in the second in which they vote again. The operator looked in that second, and never again.

**Fix.** An operator who finds nobody asking and nothing being written looks for 2 s more. The members' limits are as they were.

**Cost.** None.

**Test.** `go test ./internal/coordinator/etcd/quorum -run HalfAlive -seed 7008882 -seeds 1`.
