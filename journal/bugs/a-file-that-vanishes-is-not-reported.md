# A file that vanishes from the store is not reported

Open. Lost data.

**Found by** a review of the known limits.

**How it shows.** A file of history or of the archive that is older than the retention is removed from outside. Its steps are `incomplete`, and nothing says so until somebody asks, perhaps after the store's backups have lost it too.

**Cause.** The files' names are the only record of what the store has.

**What a fix needs.** An inventory in the store, with which the compactor compares each round of all days. It was designed and not built. Names alone tell a loss from a compaction, a removal or an import only for days that are compacted,
since a merged file's span and generations change. The archive would need a listing for each day and station.

**Test.** `TestAFileThatVanishesIsReported`, which is expected to fail.
