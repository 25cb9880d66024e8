# A fork of a dropped log made the seconds of all earlier logs void

Fixed. Lost data.

**How it showed.** An independent review forked a group's later log in the simulation, and booted the originals after it had been dropped. Their disks had no record of the coordinators, and the group's whole history became void.
A disk has none in a log's first seconds, in a folder of 0.5.0, or [once the log had ended](an-ended-log-erased-its-record.md). No release had this bug.

**Cause.** The [report of a dropped log](rebooted-originals-mixed-two-logs.md) began after the disk's record, even if that was 0. The other reports begin no earlier than their log, but the row no longer says when a dropped one began.

**Fix.** An epoch is numbered by its first second, and the coordinators let the report begin no earlier.

**Cost.** None.

**Test.** `TestAForkOfADroppedLogVoidsNoSecondOfAnEarlierLog` in internal/lab/sim.
