# The floor in a query of 0.8.0 was taken for its own `min_count`

Fixed.

**Found by** the author of [the fix for newer queries](the-floor-was-taken-for-the-users-min-count.md).

**How it showed.** Once `archive_min_count` changes, `apply` offers to replace a query of 0.8.0 whose file has no `min_count`. That would end its history.

**Cause.** 0.8.0 stored the floor in place of what was asked for.

**Fix.** A query now records that its request is as it was asked. One that does not, and that a token other than the root made, shows `may_be_floor`. A file with a lower `min_count` then leaves it as it is, and `apply` says so.

**Cost.** A flag in each stored query. What 0.8.0 was asked is not known, so to lower such a query's `min_count` it must be removed first.

**Rejected.** Taking any stored value for a floor, which would keep a file from ever removing a `min_count`.

**Test.** `TestAQueryThatWasStoredWithTheFloorAgreesWithItsFileOnceThatHasChanged` and `TestOnlyAnOldQuerysMinCountMayBeAFloorAndStaysSoThroughAChange`.
