# A group on three old copies sealed seconds again, although running nodes had seen them sealed

Fixed. Wrong answer.

**How it showed.** While no coordinator led, a group's three folders were put back from copies that were 6 to 25 s old. Windows were `ok` or `empty` without thousands of saved readings, and those were later called `late`.

**Cause.** Only the coordinators recorded how far a log was committed.

**Fix.** A leader tells each merger its commit index before it sends it a frame, and tells the grantors once a second while no coordinator hears it. When two voters have restarted, they ask those nodes before they start Raft, and the log is lost if it is shorter. A witness that is down or cut off is waited for only 1.5 s, since a group must come back from a power cut without it.

**Cost.** Three new messages, one of them about 10 bytes with each frame. A restart of two members takes a round trip longer, or 1.5 s if a witness is down. A stolen grantor can make such a restart end in a new log.

**Test.** `TestAMergerShowsThatAGroupsDisksAreOldCopies` and `TestGrantorsShowThatAGroupsDisksAreOldCopies` in internal/lab/sim.
