# A store that is put back forgets a deleted query

**Open.**

**Found by** an independent test of the operator's tools.

**It shows** if a query is deleted after the store's backup was taken, and that is put back. `history list` lacks it, so its bins can be read only from the files, and `history rm` cannot remove them. They expire as usual.

**The cause.** What is needed to read a deleted query's bins is written to the store at its deletion, and the coordinators then forget it.

**No fix was tried.** The bins do not have the query's `min_count`, so listing it from them could show a lone vehicle. The store would need a roster of the standing queries, which `history rm` and expiry would have to prune too.

**Test:** `TestAQueryThatWasDeletedSinceTheStoresBackupIsListedOnceThatIsPutBack`.
