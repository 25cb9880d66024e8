# A restarted member is of no use to its group for 5 s

**A limit,** which costs only time. The tests that were expected to fail are replaced, as the last paragraph says.

Only a running process votes, so a restarted one needs a new epoch, which begins after the mark. In the simulation it is healthy after 5.1 to 5.4 s, whatever its disk. Raft's took under 1 s.
Until then the loss of another member stops the group for some seconds. The test had no successor with a limit, until an [independent review](../checks-reviewed.md) gave it one.

**It was open.** Three of those seconds are the mark's lead, which has been granted to the old epoch and cannot be taken back.

Test: `TestARestartedMemberIsSoonHealthyWhateverItsDisk` in internal/station allows 6 s. `TestARestartedMemberIsHealthyWithinASecond` is expected to fail.

**How it ended.** The test of 6 s stays, and that of one second is gone.
