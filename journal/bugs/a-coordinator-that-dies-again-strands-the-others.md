# A coordinator that returns and dies again can leave the other two without a leader

Open, but only for a death during the vote. Saving stops after `autonomy_s`, unless the third is started, even empty.

**Found by** an independent test of [the fix for a full disk](a-full-coordinator-called-the-others-out-of-raft.md), on real processes.

**How it showed.** One of three was dead. A second paused for 8 s, and meanwhile the dead one started and died again. The two never led again, though neither had restarted.

**Cause.** A member that knows of no leader leaves Raft when a peer waits to begin a generation, and cannot go back. It did so even while too few answered for a generation to begin.

**Fix.** It now stays unless it, or the waiting peer, hears all three, or four of five. The peer's word is needed too, since two members may be cut apart while both reach it.

If a majority may still be in Raft, it also gives them four election timeouts from the call. So two of three that can reach each other elect a leader, and the third joins them.

**What is left.** The one that returns can still die after others have left Raft for it: of three, if the two were cut apart; of five, if another is down, since it then needs a new generation in order to get in.

Not tried: to let a member that has not voted go back under its earlier run. It would not help of five, where the others leave only in order to vote.
A whole fix would let a majority that has left one generation together, and has not restarted, begin the next alone. Each would have to know that no twin of another has voted with it since, and that its disk was not replaced while it ran.

**Cost.** A member's status has one more field. Two of three that are cut apart get a leader 6 s later when the third returns.

**Test.** `TestNobodyLeavesRaftForAGenerationThatTooFewCouldVoteFor` and `TestTwoOfThreeThatCanElectALeaderAreNotCalledOutOfRaft` in internal/coordinator/etcd/quorum.
`TestAMajorityGoesOnIfTheOneThatCalledItOutOfRaftDiesBeforeItsVote` and `TestAMajorityThatWasCutApartGoesOnIfTheOneThatCalledItOutOfRaftDies` there are expected to fail.
