# A collection could register a query with the id `/`, which could not be deleted

Fixed. Misleading output.

**How it showed.** The query was answered, but reading, deleting or restoring it gave 404.

**Cause.** The router takes a path segment that is only an escaped slash for the end of a path.

**Fix.** That id is refused for a new query. Requests for one that already has it are routed under another id, so it can be read and deleted like any other.

**Cost.** A backup that has such a query cannot be restored until it is given another id there.

**Test.** `TestACollectionCannotRegisterAnIDThatNoPathCanName` and `TestAQueryThatIsAlreadyNamedSlashCanBeDeleted` in internal/gateway/httpapi.
