# History gives up some bins that stations still had

**Open.**

**Found by** a review of [the fix that holds frames for history](history-alone-keeps-no-frames.md).

**It shows** without the archive, in two ways. Some groups are out of the mergers' reach for over `retention_s` and a quarter, while others deliver. Or the store is away for that long, and a group's disks are nearly full. Those bins stay missing.

**The cause.** The view has one second for the whole city from which frames are held, so a recorder cannot wait for one group without filling all disks. And a nearly full station drops held frames rather than shed new readings.

**No fix was tried.** The first needs a hold for each group, like the archive's, and a backlog that goes on past the part that waits. The second needs shedding, and a setting with which an operator can end that.

**Tests:** `TestBinsOutlastAGroupThatIsCutOffBeyondTheRetention` and `TestFramesThatHistoryLacksOutlastANearlyFullDisk`.
