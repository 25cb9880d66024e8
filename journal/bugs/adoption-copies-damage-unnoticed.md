# Adoption copies damage in the middle of a file unnoticed

**Open.**

**Found by** the author of [the restore's counts](a-restore-leaves-readings-out-silently.md).

**It shows** if a byte of an archive's file has changed, as in a bad copy of the old folder. The restore ends with status 0. The file's steps are `incomplete`, and a second restore does not take a good copy.

**The cause.** Adoption reads only each file's index, and links the file or copies it within the bucket.

**What would fix it.** Reading every row group, which is up to a terabyte for each day. That was not tried.

**Test:** `TestDamageInTheMiddleOfAFileIsReportedByItsAdoption`.
