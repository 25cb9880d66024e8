# A collection could register a query with the id `/`, which could not be deleted

Fixed. Misleading output.

**How it showed.** The query was answered, but reading, deleting or restoring it gave 404.

**Cause.** The router takes a path segment that is only an escaped slash for the end of a path.

**Fix.** That id is refused. A query that already has it stays until the cluster is restored from a backup without it.

**Cost.** None.

**Test.** `TestACollectionCannotRegisterAnIDThatNoPathCanName` in internal/gateway/httpapi.
