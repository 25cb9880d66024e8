# After 32 changes of leader and an hour, a witness could no longer show that disks were old copies

Fixed. Wrong answer.

**How it showed.** In the simulation. A group started from [old copies](old-copies-beside-nodes-that-knew-better.md) while the mergers, which alone knew better, were cut off. Its members were then paused in turn for some minutes. When the mergers were heard an hour later, the lost seconds did not become void.

**Cause.** Members kept their newest 32 jumps for good, and every new leader's first seal is a jump. The group's row still had the one that followed the restart, but a note is tested against the row only once the log has been dropped.

**Fix.** Members also keep the jumps that the row has.

**Cost.** A snapshot has up to 32 more jumps, of about 20 bytes each.

**Test.** `TestMergersThatAreSilentThroughManyElectionsAndAnHourStillShowOldCopies` in internal/lab/sim.
