# A damaged file of the archive is not written again

**Open.**

**Found by** a review of the published limits.

**How it shows.** The file's steps are `incomplete` for good, even if stations still had its frames when it was damaged. So are those of any file that is lost after the retention, which nothing reports.

**Cause.** The store is the only copy, and the mergers' search for lost files reads only names.

**What would fix it.** Within the retention, that search could read each file, at a third more requests and all the archive's bytes once more. That was not tried.
After the retention no node has the readings, so only a backup or a replicated store can help.

**Test.** `TestAFileThatTheStoreDamagesIsWrittenAgainWhileStationsHaveItsFrames`, which is expected to fail.
