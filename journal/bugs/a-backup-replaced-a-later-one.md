# After a snapshot was put back, the hourly backup replaced the one that was to be restored

Fixed. Lost data.

**Found by** an independent test of the operator's tools.

**How it showed.** The timer ran soon after the boot, and wrote the snapshot's state over the day's file. No backup then had the queries that were made after the snapshot.

**Cause.** The old file was set aside only if it was another cluster's.

**Fix.** It is set aside unless the new backup has the same, or is later and has the old one's last entry of the audit log. The cluster's revision cannot tell, since it rises by itself.

**Cost.** If the audit log cannot be read, each backup that differs from the last leaves a copy.

**Test.** `TestABackupReplacesOnlyOneThatItSupersedes`.
