# Adoption copies damage in the middle of a file unnoticed

**Found by** the author of [the restore's counts](a-restore-leaves-readings-out-silently.md).

**It showed** if a byte of an archive's file had changed, as in a bad copy of the old folder. The restore ended with status 0. The file's steps were `incomplete`, and a second restore did not take a good copy.

**The cause.** Adoption read only each file's index, and linked the file or copied it within the bucket.

**The fix.** It compares every row group with its checksum first, and leaves out and reports a damaged file.

**It costs** a restore one reading of the whole archive, which is up to a terabyte for each day. That can outlast a request, so one stops after 150 s and has the client ask for the same day again.

**Tests:** `TestDamageInTheMiddleOfAFileIsReportedByItsAdoption` and `TestAnAdoptionThatRunsOutOfTimeIsFinishedByTheNext`.
