# A move loses the newest mask

**Found by** independent tests of the store and of the operator's tools.

**It showed** when `mask`, `backup` and the stop came within 5 s. The new cluster answered with the masked readings.

**The cause.** Masks reached the store only by a poll, and backups did not have them.

**The fix.** The status lists the masks, a backup keeps them, and a restore applies those and the store's. A gateway also tries to store a mask before it replies, since the last backup may be older.

**It costs** a mask up to 2 s while the store hangs. A mask that was undone after the backup still applies, until it is undone again.

**Rejected:** refusing a mask while the store fails. An operator may need one at once.

**Tests:** `TestAMaskIsInTheStoreWhenItIsAcknowledged` and `TestARestoreFailsIfItLeavesOutReadings`.
