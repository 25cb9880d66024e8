# A coordinator with a full disk called the others out of Raft

**Found by** an independent test of the core.

**How it showed.** With one coordinator's disk full, a pause of 4 s of a second left no leader for good, and saving stopped after `autonomy_s`. With five, of which two were down, one that returned on a nearly full disk stopped the other three.

**Cause.** A member that knows of no leader leaves Raft when a peer waits to begin a generation, and cannot go back. That generation needs the peer's vote, which a full disk cannot save. A failed copy also stayed on the disk, and so took the last room.

**Fix.** At its start and after each failed step, a member checks that it could save a vote. Until it can, it gives its peers no status, so to them it is down, which they already handle. A failed copy is removed.
Merely not calling it waiting was rejected: peers take such a member for one that is copying, and wait 72 s for it.

**Cost.** One more sync at a coordinator's start.

**Test.** `TestAMemberThatCannotSaveAVoteCallsNoOtherOutOfRaft` and `TestACopyThatFailsTakesNoRoom` in internal/coordinator/etcd.
