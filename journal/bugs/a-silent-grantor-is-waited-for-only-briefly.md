# Old copies can call a saved reading late, if only a grantor knows better and it stays silent

Open. Misleading output.

**How it showed.** In the simulation. While no coordinator led, a group's disks were copied and more was saved. Then all nodes but one paused grantor restarted, and the group [from the copies](old-copies-beside-nodes-that-knew-better.md). A resend of a lost reading was called `late`. The seconds became void once the grantor woke.

**Cause.** While the coordinators lead, resends stay `unknown` for a silent grantor for only 12 s after the restart.

**Fix.** Waiting until it replies was tried, and ends this. But to the members, that run is the same as a real power cut in which the grantor was lost for good. Its senders then had no final status until the resend horizon, and 3 seeds of the simulation failed because the cluster had not recovered in the time allowed. What is left to try is a final status that says that it is not known whether a reading was saved. Today's `expired` may be given only beyond the horizon, or after a known loss.

**Cost.** None.

**Test.** `TestOldCopiesCallNoSavedReadingLateWhileAGrantorIsPausedForLong` in internal/lab/sim is expected to fail.
