# A collection could register a query with the id `/`, which could not be deleted

Partly fixed. Misleading output.

**How it showed.** The query was answered, but reading, deleting or restoring it gave 404.

**Cause.** The router takes a path segment that is only an escaped slash for the end of a path.

**Fix.** That id is refused. A query that already has it stays until the cluster is restored from a backup without it.
Left to try: a route of its own for deleting it.

**Cost.** None.

**Test.** `TestACollectionCannotRegisterAnIDThatNoPathCanName` in internal/gateway/httpapi.
`TestAQueryThatIsAlreadyNamedSlashCanBeDeleted`, in the same package, is expected to fail.
