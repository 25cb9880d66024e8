# Two members with emptied disks trusted a third that was behind

Fixed. Wrong answer.

**How it showed.** Two members saved readings while the third was down or cut off, and then lost their disks. The answer was `empty` for 100 to 3,000 saved readings, and no loss was reported.

**Cause.** The best log was compared only with the coordinators' commit index, which does not move during a cut or without a leader.

**Fix.** A voter whose disk holds no run of its own knows that it was emptied. It saves that, and says it in its log status until it has caught up. Two such voters make the log lost, also if the second appears while the first is catching up.

**Cost.** Two emptied disks now always mean a new log: the group saves nothing for some seconds, and the seconds that the third had not sealed are `incomplete` even if it had everything. If their machines have rebooted, the new log also [waits for the leases](a-copied-machine-was-taken-for-a-restart.md), which in the smallest cities takes an operator. The log's records and statuses have a new optional field.

**Test.** `TestTwoEmptiedMembersDoNotTrustAThirdThatWasBehind` in internal/lab/sim, and `TestAMemberThatIsCatchingUpGivesUpWhenASecondDiskIsEmptied` in internal/station/replica.
