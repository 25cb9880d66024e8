# The floor in a query of 0.8.0 is taken for its own `min_count`

**Open.** Other.

**Found by** the author of [the fix for newer queries](the-floor-was-taken-for-the-users-min-count.md).

**How it showed.** Once `archive_min_count` changes, `apply` offers to replace a query of 0.8.0 whose file has no `min_count`. That would end its history.

**Cause.** 0.8.0 stored the floor in place of what was asked for.

**Rejected.** Taking any stored value for a floor, which would keep a file from ever removing a `min_count`.

**Test.** `TestAQueryThatWasStoredWithTheFloorAgreesWithItsFileOnceThatHasChanged`, which is expected to fail.
