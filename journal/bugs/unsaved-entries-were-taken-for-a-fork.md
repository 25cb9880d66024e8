# Entries that two followers had not saved were taken for a fork

Fixed. Lost data.

**How it showed.** An independent review traced a report that was judged to be a fork in seed 44 of `TestThePromisesHoldWhileAMemberIsDead`. One report stops no log and voids nothing, but two do make seconds void.
With three stalled disks, a leader that lost power, and copies in place of both followers, good seconds became void in 14 seeds of 16 when the originals woke. No release had this bug.

**Cause.** A superseded follower [reported every entry that it had received](a-follower-kept-quiet-about-a-brief-fork.md). One that is on no disk is rightly lost with its leader.

**Fix.** A follower counts only the entries that it has acknowledged. No other can have been committed with its help.
An acknowledgement that the leader never got still counts, as in seed 44, and [that stays open](good-seconds-were-taken-for-a-fork.md).

**Cost.** None.

**Test.** `TestNoSecondIsVoidWhenTwoCopiedFollowersHaveAcknowledgedNoEntryThatWasLost` in internal/lab/sim.
