# A store that is put back forgets a deleted query

A history could not be listed.

**Found by** an independent test of the operator's tools.

**It showed** if a query is deleted after the store's backup was taken, and that is put back. `history list` lacks it, so its bins can be read only from the files, and `history rm` cannot remove them. They expire as usual.

**The cause.** What is needed to read a deleted query's bins is written to the store at its deletion, and the coordinators then forget it.

**The first fix.** The store has a roster of the standing queries, in `_standing`. Gateways add to it every 2 s if there is a new query, at once after an import, and every five minutes for [changed ones](changes-piled-up-in-the-roster.md).
An enrolled query that is gone, and has neither a record nor a tombstone, gets its record when deleted queries are next listed or looked for. `history rm` and the five-minute compaction prune the roster.

**Rejected.** Listing a query from its bins, which lack its `min_count`, and so could show a lone vehicle. Keeping deleted queries at the coordinators, whose state would grow with each deletion.

**It costs** a copy of each query's definition, without its coordinates. The roster is written anew at each removal of a history, and at each compaction after a deletion.

**What that left.** A backfill or an adoption can write bins before their query is enrolled, and a backup may fall in between. To close that, writers of bins would have to wait for the roster. That was not tried.

**Tests:** `TestAQueryThatWasDeletedSinceTheStoresBackupIsListedOnceThatIsPutBack` and `TestAQueryIsEnrolledWithoutAnImport`. `TestAQueryThatGotBinsJustBeforeTheStoresBackupIsListedOnceThatIsPutBack` was expected to fail.

**How it ended.** By [one rule](../inputs-of-history.md). Every writer of bins, be it a merger, an import, a backfill or the mending, first stores what the store lacks of the query's definition. The roster is gone.
The test wrote a bin past all those writers. It now imports one, and checks the store before each write. The simulation checks every few seconds that each stored bin has its definition, and `TestAQueryThatOnlyAMergerHasDefinedIsListedWithWhatDecidesItsAnswers` what a merger's is worth.
