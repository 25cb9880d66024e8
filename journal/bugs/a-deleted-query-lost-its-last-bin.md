# A query that was deleted soon after a bin had ended lost that bin

Fixed. Lost data.

**How it showed.** In an independent test, with no fault. Among 17,000 queries, those that were deleted 2 or 4 s after a bin's end had `incomplete` for it. Among 100,000, so had those that `apply` pruned or replaced after 10 s. So had any query that was changed in that bin, however few there were.

**Cause.** The recorder asks very many queries for their bins in turn, and its checks of the store covered only the standing ones. A query that left the table took its finished bins along, and nothing made them again.

**Fix.** The recorder takes a query's finished bins as it leaves. It also keeps its outline until a check has found all its bins in the store, so that they are remade like any other. That covers a changed query, late seals and a paused merger, which taking the bins alone would not. A query whose history a user has removed meanwhile is left out.

**Cost.** The compiled areas of the queries that leave between a bin's end and its check stay in memory until then, outside the mergers' budget.

The outline is only in memory, so a query that is [deleted while its mergers are down](a-query-deleted-without-mergers-loses-bins.md) needed another fix.

**Test.** `TestADeletedQueryKeepsItsLastBin` and `TestTheRemovedHistoryOfADeletedQueryIsNotMadeAgain` in internal/merger.
