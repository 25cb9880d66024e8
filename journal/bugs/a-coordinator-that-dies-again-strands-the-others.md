# A coordinator that returns and dies again can leave the other two without a leader

Open, but only for a death during the vote. Saving stops after `autonomy_s`, unless the third is started, even empty.

**Found by** an independent test of [the fix for a full disk](a-full-coordinator-called-the-others-out-of-raft.md), on real processes.

**How it showed.** One of three was dead. A second paused for 8 s, and meanwhile the dead one started and died again. The two never led again, though neither had restarted.

**Cause.** A member that knows of no leader leaves Raft when a peer waits to begin a generation, and cannot go back. It did so even while too few answered for a generation to begin.

**Fix.** It now stays unless it, or the waiting peer, hears all three, or four of five. The peer's word is needed too, since two members may be cut apart while both reach it.

**What is left.** The third can still die after another has left Raft and before its own vote. Not tried: to let a member that has not voted go back under its earlier run.

**Cost.** A member's status has one more field.

**Test.** `TestNobodyLeavesRaftForAGenerationThatTooFewCouldVoteFor` in internal/coordinator/etcd/quorum. `TestAMajorityGoesOnIfTheOneThatCalledItOutOfRaftDiesBeforeItsVote` there is expected to fail.
