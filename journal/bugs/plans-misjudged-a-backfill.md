# `apply` and `restore` misjudged `backfill_from_ms`

**Found by** an independent test of the operator's tools.

**It showed** in two ways. `apply` planned a query with `backfill_from_ms` and `"history": false`, and the cluster refused it only after the other steps.
And a restore without an archive left the field out, and advised setting `archive_days`. The next restore then refused those queries as different ones.

**The cause.** The first check was made only by a gateway. And a plan could not tell a field that an earlier restore had left out from a difference.

**The fix.** Plans make that check too. A restore without `--replace` keeps a query that differs only in lacking the field, and says so.

**Tests:** `TestAPlanRefusesABackfillOfAQueryWithoutHistory` and `TestARestoreCanBeRepeatedOnceTheArchiveIsOn` in internal/backup.
