# Old copies can call a saved reading late, if only a grantor knows better and it stays silent

A limit. Misleading output.

**How it showed.** In the simulation. While no coordinator led, a group's disks were copied and more was saved. Then all nodes but one paused grantor restarted, and the group [from the copies](old-copies-beside-nodes-that-knew-better.md). A resend of a lost reading was called `late`. The seconds became void once the grantor woke.

**Cause.** While the coordinators lead, resends stay `unknown` for a silent grantor for only 12 s after the restart.

**Fix.** Waiting until it replies was tried, and ends this. But to the members, that run is the same as a real power cut in which the grantor was lost for good. Its senders then had no final status until the resend horizon, and 3 seeds of the simulation failed because the cluster had not recovered in the time allowed. Then `expired`, which says that a reading was perhaps saved, was tried in place of `late` after the 12 s. That ends this too. But after a real power cut with one grantor dead, 4 of 4 seeds failed, because readings within the horizon were `expired` although nothing was lost.

No status is left. The members cannot tell the two runs apart. In the real power cut the reading was never saved, and `late` is the only status that is final and true there. So a fix would have to give up a promise about that run, which is far more common.

**Cost.** None.

**Test.** `TestOldCopiesCallNoSavedReadingLateWhileAGrantorIsPausedForLong` in internal/lab/sim was expected to fail.

**Now a limit.** Nodes now wait for a coordinator, and a close from disks asks the record and the mergers. Unmarked old copies of which none of those knows better are outside the [fault model](../../docs/guarantees.md#the-fault-model). [What became of the earlier tests](../ported-tests.md).
