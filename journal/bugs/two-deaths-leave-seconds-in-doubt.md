# Seconds stay in doubt if two members die for good

**Open.** Windows are `incomplete`. No count is wrong.

**How it showed.** In the benchmark's `roadside`, [85 groups ended so](../scaling-out.md), and one window in seven was `incomplete`.

**Cause.** Only the pair has the open seconds, and it might have gone on until its ceiling. The spare cannot tell what it saved.

**Why it is open.** What only two lost disks had cannot be recovered. Not tried: to record the frames that the spare has, which would leave fewer seconds. Zones make it rarer.

**Test.** `TestSecondsInDoubtSettleAfterBothOfAPairHaveDiedForGood` in internal/station is expected to fail.
