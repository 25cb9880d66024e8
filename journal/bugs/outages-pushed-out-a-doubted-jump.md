# Later outages or elections pushed out the jump that a silent witness could contradict

Fixed. Wrong answer.

**How it showed.** In the simulation. A group started from [old copies](old-copies-beside-nodes-that-knew-better.md) while the mergers, which alone knew better, were cut off. It then had 33 outages, and the lost seconds never became void.
An independent review found the same after 32 changes of leader, if they came before the coordinators were back.

**Cause.** Only the newest 32 jumps were kept in the group's row, and only a member's newest 32 were offered for it.

**Fix.** A row is cut back to 32 only while all witnesses are in touch with the coordinators, and each log's leader has tested all their notes. Members offer their doubted jumps oldest first, and keep them until the row has them.
To join the oldest jumps would not do: a grantor's note from between two of them would make all that time void.

**Cost.** While a witness is silent, a row grows by about 25 bytes with each outage of its group, without a bound. That ends when the witness is heard, or is forgotten by an operator. A forgotten one may show nothing any more.

**Test.** `TestMergersThatAreSilentThroughManyOutagesAndAnHourStillShowOldCopies`, `TestARowKeepsJumpsForSilentMergersAndNoLonger` and `TestSilentMergersShowOldCopiesAfterManyElectionsWithoutCoordinators` in internal/lab/sim.
