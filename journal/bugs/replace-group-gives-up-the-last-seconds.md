# `replace-group` gives up a log's last saved readings, even if its members return with their disks

Open. Lost data.

**How it showed.** The guarantees named it as a limit, and an independent review pointed out that it breaks a promise. Two members are cut off or switched off, an operator replaces their log, and they come back.
The seconds that the log had sealed are served again. Those from its last seal to the new log's first stay `incomplete`, and the first one or two of them have saved readings. No answer is wrong.

**Cause.** The command says that the members will never return. So the old log is dropped, with the entries of its open seconds, and nothing seals those.

**Fix.** None yet. Two attempts were made, and undone.

1. The replaced log was kept as a [predecessor](../successor-logs.md), to be settled when its members return. Every second became complete, in 12 runs of 12. But members that saved on their lease beyond the cut, were then lost, and were put back from backups, settled it too.
   Answers were `ok` with 8 of 13 readings, in six seeds of six, where they are now `incomplete`. Wrong answers are worse than the bug, and backups are just what an operator turns to after this command.
2. The same, but a member took part only if it was already voting when it learnt of the log's end. That completed the seconds of members that were only cut off, and the backups gave no wrong answer.
   But the replaced members then keep a vote until the retention has passed, after every `replace-group`. Mergers would take any earlier frame from one that [has been stolen](stolen-former-member-is-believed.md).
   And backups that start between the command and the new log would count as voting. Both were found by reading.

For members that have restarted, no fix exists that keeps those answers right. Take one run in which two lose power, and another in which they are copied at that moment, go on beyond a cut, and are lost. The same two disks come back in both, to nodes that have heard the same.
To call the seconds complete is right in the first run, and wrong in the second.

For members that were only cut off, something is left to try: the second attempt, with mergers that take nothing from a replaced log's members, and with only those members that were voting when the log was stopped.

**Cost.** None.

**Test.** `TestSavedReadingsAreCountedWhenTheMembersOfAReplacedLogReturnWithTheirDisks` in internal/lab/sim is expected to fail. `TestNoAnswerLacksReadingsWhenTheMembersOfAReplacedLogReturnOnOldCopies` fails with the first attempt.
