# A member that ran while the other two were put back from copies gave wrong statuses and counts

Fixed. Wrong answer.

**How it showed.** In an independent review, in the simulation, in a quarter to a half of the seeds. A leader was cut off, and the other two members went on. Their disks were then put back from copies while the mergers, [which knew better](old-copies-beside-nodes-that-knew-better.md), were paused. The loss was noticed later. But readings were called both saved and `late`, and windows that were `ok` lacked readings that were called saved.

**Cause.** Only a member that had itself restarted waited for silent witnesses, and the old leader led again. Its log also ended with readings and a seal that had never been committed, and now were. That seal came before the jump, so its second did not become void. And those readings were now `saved`, although their second had been answered without them.

**Fix.** A member that sees two others restart is as careful as they are. The doubt, and the void, begin a lease's length before the jump. A resend from those seconds or the jump is not called `saved` while a witness is silent, and is `expired` once they are void.

**Cost.** After two members have restarted, and while a witness is silent, resends from the last 10 s before the outage are `unknown` too, even those that were saved. A loss that is noticed late makes 10 s more void.

**Test.** `TestALeaderThatWasCutOffAndOutlastsTwoOldCopiesContradictsNothing` in internal/lab/sim.
