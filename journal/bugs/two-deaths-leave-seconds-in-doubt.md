# Seconds stay in doubt if two members die for good

Fixed for all that the third member has. The rest is a limit. Windows are `incomplete`. No count is wrong.

**How it showed.** In the benchmark's `roadside`, [85 groups ended so](../scaling-out.md), and one window in seven was `incomplete`.

**Cause.** Only the pair has the open seconds, and it might have gone on until its ceiling. The spare had the frames since the record, but no new member could prove them. So they stayed on one disk while all said 200.

**Fix.** The row [keeps the spare's newest link](new-disks-are-healthy-beside-seconds-in-doubt.md), and the new members copy the frames up to it.

**Why the rest cannot be mended.** Take any second between the spare's newest frame and the next epoch that the pair's ceiling allowed. In one run the pair dies, having saved nothing in it.
In another it is cut off at that moment with a sender, saves a reading of that second, and dies then. All other nodes have the same disks and messages in both.
Any answer but `incomplete` leaves out a saved reading in the second run. To rule that run out, a pair would have to ask a third node before each acknowledgement, and could not go on without one.

**Test.** `TestTheSparesFramesReachTheNewMembersAfterBothOfAPairHaveDied` and `TestSecondsThatOnlyADeadPairHasStayInDoubtUntilOneOfItsDisksReturns` in internal/station.
The latter replaces a test that was expected to fail, and demanded the close that would drop that reading.
