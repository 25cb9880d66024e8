# A coordinator's check of its disk erased its vote

Fixed before its release. It made a good disk count as a bad one, though no lost change was seen.

**Found by** an independent test of [the fix for a full disk](a-full-coordinator-called-the-others-out-of-raft.md), which had caused it.

**How it showed.** A coordinator started while its `etcd` folder had the wrong owner. Once that was put right, its file `generation` went from 5 to 0.

**Cause.** It checked the disk by saving its vote again, and had taken the unreadable vote for 0.

**Fix.** The check writes only the temporary file that a vote begins with. Reading the vote again at each try would have left a race.

**Cost.** None.

**Test.** `TestAMemberThatWaitedForItsDiskKeepsTheVoteOnIt` in internal/coordinator/etcd.
