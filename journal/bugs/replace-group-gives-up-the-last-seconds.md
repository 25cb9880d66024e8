# `replace-group` gives up a log's last saved readings, even if its members return with their disks

Fixed. Lost data.

**How it showed.** The guarantees named it as a limit, and an independent review pointed out that it breaks a promise. Two members are cut off or switched off, an operator replaces their log, and they come back.
The seconds that the log had sealed are served again. Those from its last seal to the new log's first stay `incomplete`, and the first one or two of them have saved readings. No answer is wrong.

**Cause.** The command says that the members will never return. So the old log is dropped, with the entries of its open seconds, and nothing seals those.

**Fix.** None yet. Seven attempts were made, and undone. The first four settled the log afterwards.

1. The replaced log was kept as a [predecessor](../successor-logs.md), to be settled when its members return. Every second became complete, in 12 runs of 12. But members that saved on their lease beyond the cut, were then lost, and were put back from backups, settled it too.
   Answers were `ok` with 8 of 13 readings, in six seeds of six, where they are now `incomplete`. Wrong answers are worse than the bug, and backups are just what an operator turns to after this command.
2. The same, but a member took part only if it was already voting when it learnt of the log's end. That completed the seconds of members that were only cut off, and the backups gave no wrong answer.
   But the replaced members then keep a vote until the retention has passed, after every `replace-group`. Mergers would take any earlier frame from one that [has been stolen](stolen-former-member-is-believed.md).
   And backups that start between the command and the new log would count as voting. Both were found by reading.
3. The second, but mergers took nothing from the replaced members, and only those took part that were voting when the log was stopped. The backups gave no wrong answer.
   But a thief with a replaced member led the old log, and sent its entries without their readings to the third member. That one is in the new log too, so its frames were believed.
   Answers were `ok` with as few as 5 of 9 readings, in 4 seeds of 16.
4. The third, but members of the new log took no part either. That completed the seconds of members that were cut off one by one.
   But the thief did the same to the other replaced member, and answers were `ok` with as few as 3 of 20 readings, in 5 seeds of 16. With a malformed entry it stopped that honest station, in 14 seeds of 16. Without the attempt, the same thief caused no wrong answer, and [stopped a station](a-malformed-entry-stops-a-station.md) in 4 seeds.
5. A leader that had been without a lease for a second sealed the seconds with saved readings, unless a member had restarted since the last of them. Two members that were cut off together then handed off those frames, and their readings were counted.
   But an independent review found that this forks a log. The originals of two copied machines, which had stood still, met again without a lease, and sealed. When they were booted in their copies' places, the log was stopped as forked,
   and 17 to 20 good seconds became void, in 6 seeds of 12. Without the attempt none did. A lapse of the lease of only 0.9 s also cost a reading that would have been saved.
6. The fifth, but only by a leader whose own lease had just run out, in the same term and by both of its clocks. It was tried with waits of 0, 1 and 3 s. Each completed the seconds of members that were cut off together, in all 12 seeds that show the bug, and passed the test that the fifth had failed.
   But it forks the log of machines that are copied between the lease's end and that seal. When the originals were booted in their copies' places, 18 to 24 good seconds became void:
   in 7 seeds of 32 with no wait, and in 25 with either of the others. Without the attempt none did. A leader cannot know that it has been copied, so any entry after the lease's end can do this.
7. So a leader instead refused the readings of a second that it could not seal before its lease's end, and added nothing afterwards. This was a rough version, which went by the coordinators' lease alone. It forked no log in 16 seeds, and completed the seconds in 10 of those 12.
   But a cut that healed 0.7 s before the lease's end made 163 of 6,173 readings late, although they were sent again. One that healed 0.5 s after it did so to 140 of 6,439. Without the attempt all were saved.
   It so costs a second's readings in a brief cut, to keep a second's readings after a rare command. A long grace would also leave no time to renew a lease from the grantors.

For members that are cut off together, we know of nothing else to try: the last seal comes either after the lease, or at the cost of readings before its end.

We see no way to settle the log afterwards. Only a majority of the old log knows what it has committed, and each majority has a member that was given up. So to settle the log later, an honest station must take entries from one that may have been stolen since.
It cannot tell true ones from false, since it has never seen them. A thief can already [offer frames that no member has](stolen-former-member-is-believed.md), and can send entries to a member until that learns of the new log. These attempts let it go on until the retention has passed.

For members that have restarted, no fix exists that keeps those answers right. Take one run in which two lose power, and another in which they are copied at that moment, go on beyond a cut, and are lost. The same two disks come back in both, to nodes that have heard the same.
To call the seconds complete is right in the first run, and wrong in the second.

**Cost.** None.

**Test.** In internal/lab/sim, `TestSavedReadingsAreCountedWhenTheMembersOfAReplacedLogReturnWithTheirDisks`, `TestSavedReadingsAreCountedWhenTheMembersOfAReplacedLogWereCutOffTogether` and `TestSavedReadingsAreCountedWhenTheMembersOfAReplacedLogWereCutOffOneByOne` were expected to fail.
`TestNoAnswerLacksReadingsWhenTheMembersOfAReplacedLogReturnOnOldCopies` fails with the first attempt, `TestNoAnswerLacksReadingsWhenAThiefLeadsAReplacedLog` with the third, `TestNoSecondIsVoidWhenOriginalsThatStoodStillAreBootedInTheirCopiesPlaces` with the fifth,
and `TestNoSecondIsVoidWhenMachinesAreCopiedJustAfterTheirLeaseHasRunOut` with the sixth.

**Closed** by [pairs](../../docs/replication.md). An epoch stays in doubt until its members return. `TestSavedReadingsAreCountedWhenTwoMembersReturnAfterATakeover` shows that. [What became of the earlier tests](../ported-tests.md).
