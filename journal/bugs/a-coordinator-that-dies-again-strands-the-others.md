# A coordinator that returns and dies again can leave the other two without a leader

**Found by** an independent test of [the fix for a full disk](a-full-coordinator-called-the-others-out-of-raft.md), on real processes.

**How it showed.** One of three was dead. A second paused for 8 s, and meanwhile the dead one started and died again. The two never led again, though neither had restarted.

**Cause.** A member that knows of no leader leaves Raft when a peer waits to begin a generation, and cannot go back. It did so even while too few answered for a generation to begin.

**Fix.** It now stays unless it, or the waiting peer, hears all three, or four of five. The peer's word is needed too, since two members may be cut apart while both reach it.

If a majority may still be in Raft, it also gives them four election timeouts from the call. So two of three that can reach each other elect a leader, and the third joins them.

The one that returned could still die after others had left Raft for it: of three, if the two were cut apart; of five, if another was down. Saving then stopped after `autonomy_s`, unless it was started, even empty.

So a majority that has left one generation together, and has not restarted, now [begins the next alone](../changing-the-voters.md#the-design). Each knows whether a twin of another may have voted with it since, and whether its disk was replaced while it ran.

Not tried: to let a member that has not voted go back under its earlier run. It would not help of five, where the others leave only in order to vote.

**Cost.** A member's status has some more fields. Two of three that are cut apart get a leader 6 s later when the third returns.

**Test.** `TestNobodyLeavesRaftForAGenerationThatTooFewCouldVoteFor` and `TestTwoOfThreeThatCanElectALeaderAreNotCalledOutOfRaft` in internal/coordinator/etcd/quorum.
`TestAMajorityGoesOnIfTheOneThatCalledItOutOfRaftDiesBeforeItsVote` and `TestAMajorityThatWasCutApartGoesOnIfTheOneThatCalledItOutOfRaftDies` there failed until the last fix.
