# A deletion was acknowledged, and the query or rule stayed, if another client changed it at that moment

Fixed. Misleading output.

**How it showed.** Of 40 queries that were deleted beside a `PATCH`, 4 to 7 went on being answered after a 204. So did as many rules beside `?replace=true`.

**Cause.** A deletion names the version that it read. Any other version was taken for a newer query or rule under the same id, and left alone without a word.

**Fix.** A query is deleted if it has had that key at any time since it was registered. A rule does not record its earlier versions, so its deletion gets 409,
and can be repeated.

**Cost.** `DELETE /v1/alerts/{id}` can reply 409.

**Test.** `TestADeletionRemovesAQueryThatWasChangedSinceItWasRead` in internal/coordinator; `TestARuleThatIsReplacedDuringItsDeletionIsNotCalledDeleted` in
internal/gateway/httpapi.
