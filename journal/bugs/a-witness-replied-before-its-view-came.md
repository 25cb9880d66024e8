# A merger that had just found the leader again told a new log that it knew of no loss

Fixed. Wrong answer.

**How it showed.** In the simulation, in about one seed of twenty. A merger that knew a group's disks to be old copies was cut off until the group had a new log. As the cut healed, it told the members that it knew nothing,
which lets them send it the wrong frames until the seconds are void. No wrong answer was seen.

**Cause.** A witness [holds back its reply](old-copies-beside-nodes-that-knew-better.md) about a log that its view lacks, but did so only while it searched for a leader. The view can come later than that leader's first word.

**Fix.** It holds back until its view has changed too.

**Cost.** None that was seen.

**Test.** `TestAWitnessSaysNothingOfALaterLogUntilALeaderThatItHasFoundSendsAView` in internal/platform/node, and
`TestMergersThatAreSilentUntilTheLogIsLostStillShowOldCopies` in internal/lab/sim, in 6 of 60 seeds without the fix.
