# A backfilled query could not be restored without an archive

Fixed.

**How it showed.** An independent test of history and the archive restored a backup into a cluster that keeps no archive.

**Cause.** The backup keeps `backfill_from_ms`, which a gateway refuses there for a new query.

**Fix.** `restore` and `apply` leave the field out for such a cluster, and say so. Doing it again changes nothing.

**Rejected.** Having the gateway ignore the field, which would hide a mistake from whoever asks for a backfill.

**Test.** `TestABackfillBeginsInTheGivenZoneAndIsRestoredWithoutAnArchive`.
