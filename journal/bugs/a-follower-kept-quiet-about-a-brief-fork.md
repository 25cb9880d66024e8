# A follower did not report the last entries of a brief fork

Fixed. Wrong answer.

**How it showed.** In the simulation, two members were cut off together and paused a moment later, and [copies of their machines](a-copied-machine-was-taken-for-a-restart.md) were booted. Both originals woke and reported. In about one seed of seven the fork's second still stayed `ok` without their readings.

**Cause.** A report named the last applied entry with readings. A follower applies an entry only when the leader's next message calls it committed. So after a fork of one round, only the leader reported anything that the present members lacked, and one station's word voids nothing.

**Fix.** A follower also counts the entries that it [has acknowledged](unsaved-entries-were-taken-for-a-fork.md) and not applied. With it they may have reached a majority. A leader does not count those that it has only proposed.

**Cost.** A station that has had no lease from the coordinators for 7 s decodes those entries for each heartbeat, which is about one for each group that it follows.
Two followers whose acknowledgements a leader never got [can have good seconds made void](good-seconds-were-taken-for-a-fork.md).

**Test.** `TestTheSecondsOfAForkAreIncompleteIfOnlyOneOriginalHasAppliedItsReadings` in internal/lab/sim.
