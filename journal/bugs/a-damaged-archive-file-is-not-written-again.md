# A damaged file of the archive is not written again

**Found by** a review of the published limits.

**How it showed.** The file's steps were `incomplete` for good, even if stations still had its frames when it was damaged.

**Cause.** The mergers' search for lost files read only names.

**Fix.** Within the retention, that search compares each file with its checksums when it is new or has changed, and once more before its first frames expire. A damaged piece is overwritten.
A compacted file gets shorter ones beside it, which readers prefer. It is removed once they have all its seconds. Until then they stay staged, so that other programs count nothing twice.

**Rejected:** removing the damaged file, whose other row groups may be the only copy; and reading all files in each search, which is twelve times the archive's bytes.

**Cost.** Mergers read the archive's bytes about twice: once as pieces, and once compacted.

**Later.** A review of this limit found two times at which stations have frames beyond the retention: after a long stop, since frames do not age in it, and while they are held for history. The search now covers those too.
The other places have no copy. History has only sums, a compaction removes its pieces, and an old cluster's folder is a backup that `restore` reads again once the damaged file is removed.

**What remains.** Damage that comes after a file's last reading, and changes neither its size nor its date, is not seen in time.
Once its frames have expired nothing can mend a file: two runs that differ only in a reading of that file leave the same bytes on every node, and in the rest of the store. Its steps are `incomplete`, and only a backup or a replicated store helps.

**Tests.** `TestAFileThatTheStoreDamagesIsWrittenAgainWhileStationsHaveItsFrames`, `TestAFileThatWasLostDuringALongStopIsWrittenAgain`, `TestALostFileIsWrittenAgainBeyondTheRetentionWhileItsFramesAreHeldForHistory` and `TestACompactedFileThatRotsIsReplacedAsFarAsItCanBe`.
