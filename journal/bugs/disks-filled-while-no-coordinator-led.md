# Disks filled while no coordinator led, and the group never saved again

Fixed. Hang.

**How it showed.** In an independent check of clients' records, a surge filled three disks of 32 MB while no coordinator ran. 270 s after the surge, with a leader, all readings were still shed.

**Cause.** [Stations shed before a group's second disk fills](full-disks-stopped-a-group-for-good.md), but only the leader's grant told a station of the other disk.

**Fix.** The digests that members send each other say whether the sender is short of room, and go at once when that changes. The grant stays, for members that do not hear each other.
To shed whenever no leader is heard would have been simpler, but one full disk would then cost readings at each failover.

**Cost.** One field in a message.

**Test.** `TestStationsShedBeforeTheirDisksAreFullWhileNoCoordinatorLeads` and `TestOneDiskThatFillsShedsNoReadingWhileNoCoordinatorLeads` in internal/station.
